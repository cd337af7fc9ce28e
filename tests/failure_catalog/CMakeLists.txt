add_module_test(failure_catalog tabletdb_test_support)
target_sources(failure_catalog_test PRIVATE ../replica/scenario.cc ../replica/workload.cc)
