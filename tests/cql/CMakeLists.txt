add_module_test(cql tabletdb_cql)
