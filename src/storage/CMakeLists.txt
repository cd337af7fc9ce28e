add_module(storage tabletdb_runtime tabletdb_model PkgConfig::libxxhash PkgConfig::libzstd)
