add_module_test(archive tabletdb_test_support)
target_sources(archive_test PRIVATE ../backup/backup_cluster.cc)
