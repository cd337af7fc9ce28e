add_module(cli tabletdb_server tabletdb_bench AWS::aws-c-auth CLI11::CLI11 CURL::libcurl yaml-cpp::yaml-cpp)

add_executable(tabletdb main.cc)
target_compile_definitions(tabletdb PRIVATE TABLETDB_VERSION="${PROJECT_VERSION}")
if(NOT TABLETDB_SANITIZERS)
  set_source_files_properties(main.cc memory_purger.cc PROPERTIES COMPILE_DEFINITIONS TABLETDB_USE_MIMALLOC)
  target_link_libraries(tabletdb_cli PUBLIC PkgConfig::mimalloc)
endif()
target_link_libraries(tabletdb PRIVATE tabletdb_cli)

# `tabletdb cluster` runs the etcd that is in the directory of the binary.
find_program(ETCD_PROGRAM etcd REQUIRED)
file(MAKE_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
file(CREATE_LINK ${ETCD_PROGRAM} ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/etcd SYMBOLIC)
