add_module(server tabletdb_admin tabletdb_cql)
