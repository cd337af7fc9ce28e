find_package(Boost 1.91 CONFIG REQUIRED COMPONENTS process)
add_executable(scale_benchmark scale_benchmark.cc data_nodes.cc relay_load.cc ${PROJECT_SOURCE_DIR}/tests/topology/etcd_cluster.cc
  ${PROJECT_SOURCE_DIR}/src/server/watch_relay.cc)
target_include_directories(scale_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(scale_benchmark PRIVATE tabletdb_balancer Boost::process CLI11::CLI11)

add_executable(planner_benchmark planner_benchmark.cc data_nodes.cc)
target_include_directories(planner_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(planner_benchmark PRIVATE tabletdb_balancer Boost::process CLI11::CLI11)
if(NOT TABLETDB_SANITIZERS)
  target_compile_definitions(planner_benchmark PRIVATE TABLETDB_USE_MIMALLOC)
  target_link_libraries(planner_benchmark PRIVATE PkgConfig::mimalloc)
endif()
