add_module(base Boost::headers fmt::fmt)
target_include_directories(tabletdb_base PUBLIC ${PROJECT_SOURCE_DIR}/src)
set_source_files_properties(supported_version.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
