add_module(rpc tabletdb_runtime tabletdb_model PkgConfig::libxxhash)
