add_module(storage tabletdb_runtime tabletdb_model PkgConfig::libxxhash PkgConfig::libzstd)
# The loops of the column codecs gain from vectorization. Without fused multiply-add, each of their clones
# (table/vector_clones.h) gives the same bytes.
set_source_files_properties(table/bytes_column.cc table/decimal_floats.cc table/integer_column.cc table/row_columns.cc
  table/row_hash.cc
  PROPERTIES COMPILE_OPTIONS "-O3;-ffp-contract=off;-fno-trapping-math")
target_compile_definitions(tabletdb_storage PRIVATE XXH_STATIC_LINKING_ONLY)
