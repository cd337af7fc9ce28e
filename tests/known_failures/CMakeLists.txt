add_module_test(known_failures tabletdb_test_support)
target_sources(known_failures_test PRIVATE ../replica/scenario.cc ../replica/workload.cc)
