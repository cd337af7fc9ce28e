add_module(topology tabletdb_runtime tabletdb_model Boost::json Boost::url OpenSSL::Crypto PkgConfig::libxxhash)
