add_module(storage tabletdb_runtime tabletdb_model PkgConfig::liblz4 PkgConfig::libxxhash PkgConfig::libzstd)
