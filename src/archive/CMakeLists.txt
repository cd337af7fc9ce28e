add_module(archive tabletdb_backup)
