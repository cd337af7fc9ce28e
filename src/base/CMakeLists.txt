add_module(base Boost::headers fmt::fmt)
target_include_directories(tabletdb_base PUBLIC ${PROJECT_SOURCE_DIR}/src)
