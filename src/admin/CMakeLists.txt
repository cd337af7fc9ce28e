add_module(admin tabletdb_backup tabletdb_balancer tabletdb_coordinator Boost::json)
