file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cc$")
add_library(tabletdb_simulator STATIC ${sources})
target_link_libraries(tabletdb_simulator PUBLIC tabletdb_test_support)

add_executable(cluster_simulator main.cc)
target_link_libraries(cluster_simulator PRIVATE tabletdb_simulator CLI11::CLI11)
if(NOT TABLETDB_SANITIZERS)
  target_link_libraries(cluster_simulator PRIVATE PkgConfig::mimalloc)
endif()

add_executable(simulator_test history_test.cc simulator_test.cc)
target_link_libraries(simulator_test PRIVATE tabletdb_simulator GTest::gmock_main)
gtest_discover_tests(simulator_test TEST_PREFIX simulator. DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 600)
