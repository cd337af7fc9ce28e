add_module(scan tabletdb_cql tabletdb_replica)
# The loops over the columns of a block gain from vectorization.
set_source_files_properties(partition_merge.cc row_batch.cc PROPERTIES COMPILE_OPTIONS -O3)
