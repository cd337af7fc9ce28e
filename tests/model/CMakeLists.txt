add_module_test(model tabletdb_model)
