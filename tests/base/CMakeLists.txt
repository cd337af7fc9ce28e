add_module_test(base tabletdb_base)
