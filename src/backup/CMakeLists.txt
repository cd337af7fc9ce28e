add_module(backup tabletdb_cql tabletdb_repair Boost::url OpenSSL::Crypto PkgConfig::libxxhash pugixml::pugixml)
