add_module(model tabletdb_base)
