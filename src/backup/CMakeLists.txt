add_module(backup tabletdb_replica Boost::url OpenSSL::Crypto PkgConfig::libxxhash pugixml::pugixml)
