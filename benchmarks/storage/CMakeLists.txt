add_executable(storage_benchmark storage_benchmark.cc)
target_link_libraries(storage_benchmark PRIVATE tabletdb_storage CLI11::CLI11 PkgConfig::mimalloc)
