# The server as the previous release: it neither writes nor reads the newest format version. It costs one link.
add_executable(tabletdb_previous previous_version.cc $<TARGET_OBJECTS:tabletdb>)
target_link_libraries(tabletdb_previous PRIVATE tabletdb_cli)
