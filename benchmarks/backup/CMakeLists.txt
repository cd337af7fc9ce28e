find_package(Boost 1.91 CONFIG REQUIRED COMPONENTS process)
add_executable(backup_benchmark backup_benchmark.cc simulated_bucket.cc simulated_shard.cc
  ${PROJECT_SOURCE_DIR}/tests/topology/etcd_cluster.cc)
target_include_directories(backup_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(backup_benchmark PRIVATE tabletdb_server Boost::process CLI11::CLI11)
if(NOT TABLETDB_SANITIZERS)
  target_compile_definitions(backup_benchmark PRIVATE TABLETDB_USE_MIMALLOC)
  target_link_libraries(backup_benchmark PRIVATE PkgConfig::mimalloc)
endif()
