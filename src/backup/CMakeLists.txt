add_module(backup tabletdb_replica pugixml::pugixml)
