find_package(Boost 1.91 CONFIG REQUIRED COMPONENTS process)
add_executable(boot_benchmark boot_benchmark.cc ${PROJECT_SOURCE_DIR}/tests/topology/etcd_cluster.cc)
target_include_directories(boot_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(boot_benchmark PRIVATE tabletdb_server Boost::process CLI11::CLI11)

add_executable(power_loss_simulator power_loss_simulator.cc)
target_link_libraries(power_loss_simulator PRIVATE tabletdb_test_support CLI11::CLI11)
