add_module(backup tabletdb_repair Boost::url OpenSSL::Crypto PkgConfig::libxxhash PkgConfig::libzstd pugixml::pugixml)
