add_module(storage tabletdb_runtime tabletdb_model PkgConfig::libxxhash PkgConfig::libzstd)
# The loops of the column codecs gain from vectorization.
set_source_files_properties(table/bytes_column.cc table/decimal_floats.cc table/integer_column.cc PROPERTIES COMPILE_OPTIONS -O3)
target_compile_definitions(tabletdb_storage PRIVATE XXH_STATIC_LINKING_ONLY)
