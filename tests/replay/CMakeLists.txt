add_module_test(replay tabletdb_test_support)
target_sources(replay_test PRIVATE ../backup/backup_cluster.cc)
