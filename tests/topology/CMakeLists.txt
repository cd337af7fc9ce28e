find_package(Boost 1.91 CONFIG REQUIRED COMPONENTS process)
add_module_test(topology tabletdb_topology tabletdb_simulation Boost::process)
