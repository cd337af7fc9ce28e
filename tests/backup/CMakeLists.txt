add_module_test(backup tabletdb_test_support)

find_program(MINIO_PROGRAM minio REQUIRED)
set_source_files_properties(minio_process.cc PROPERTIES COMPILE_DEFINITIONS MINIO_PROGRAM="${MINIO_PROGRAM}")
