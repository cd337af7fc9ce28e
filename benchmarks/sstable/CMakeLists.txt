find_package(benchmark CONFIG REQUIRED)
add_executable(sstable_benchmark sstable_benchmark.cc ${PROJECT_SOURCE_DIR}/src/bench/workload.cc)
target_include_directories(sstable_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(sstable_benchmark PRIVATE
  tabletdb_storage tabletdb_simulation benchmark::benchmark_main PkgConfig::mimalloc)

add_executable(compaction_benchmark compaction_benchmark.cc ${PROJECT_SOURCE_DIR}/src/bench/workload.cc)
target_include_directories(compaction_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(compaction_benchmark PRIVATE tabletdb_storage CLI11::CLI11 PkgConfig::mimalloc)

add_executable(scan_benchmark scan_benchmark.cc ${PROJECT_SOURCE_DIR}/src/bench/workload.cc)
target_include_directories(scan_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(scan_benchmark PRIVATE
  tabletdb_scan tabletdb_simulation benchmark::benchmark_main PkgConfig::mimalloc)
