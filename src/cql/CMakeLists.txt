add_module(cql tabletdb_coordinator Boost::json OpenSSL::Crypto PkgConfig::liblz4)
# Its files import enumerators with `using enum`, which would leak into the other files of a batch.
set_target_properties(tabletdb_cql PROPERTIES UNITY_BUILD OFF)
