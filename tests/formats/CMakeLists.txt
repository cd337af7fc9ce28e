add_library(format_description STATIC layouts.cc samples.cc)
target_include_directories(format_description PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(format_description PUBLIC tabletdb_server tabletdb_simulation)

add_executable(describe_formats main.cc)
add_executable(formats_test frozen_formats_test.cc)
target_compile_definitions(formats_test PRIVATE FORMATS_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
target_link_libraries(formats_test PRIVATE GTest::gmock_main)
gtest_discover_tests(formats_test TEST_PREFIX formats. DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 600)

# Every object of a node is linked, so that every format is registered. The client tools are no part of a node.
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/src/*)
list(REMOVE_ITEM modules bench cli)
list(TRANSFORM modules REPLACE ".+" "$<TARGET_OBJECTS:tabletdb_\\0>")
foreach(program describe_formats formats_test)
  target_sources(${program} PRIVATE ${modules})
  target_link_libraries(${program} PRIVATE format_description)
endforeach()
