add_module_test(sstable tabletdb_storage tabletdb_simulation)
target_sources(sstable_test PRIVATE ${PROJECT_SOURCE_DIR}/src/bench/workload.cc)
