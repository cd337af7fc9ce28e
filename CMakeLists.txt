cmake_minimum_required(VERSION 3.29)
project(tabletdb VERSION 0.2.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer)
# GCC reports false positives for these in optimized coroutine frames and std::optional.
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized;-Wno-array-bounds;-Wno-stringop-overflow>")

# In a unity build, GCC takes source files for headers and reports their types with internal linkage.
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>")

# Objects contain no absolute path of the checkout, so that ccache shares them between checkouts.
add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)

set(TABLETDB_SANITIZERS "" CACHE STRING "Value of -fsanitize=")
if(TABLETDB_SANITIZERS)
  add_compile_options(-fsanitize=${TABLETDB_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${TABLETDB_SANITIZERS})
endif()

find_package(aws-c-auth CONFIG REQUIRED)
find_package(Boost 1.91 CONFIG REQUIRED COMPONENTS json url)
find_package(CLI11 CONFIG REQUIRED)
find_package(CURL 8.16 REQUIRED)
find_package(fmt CONFIG REQUIRED)
find_package(GTest CONFIG REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(pugixml CONFIG REQUIRED)
find_package(spdlog CONFIG REQUIRED)
find_package(yaml-cpp CONFIG REQUIRED)
find_package(PkgConfig REQUIRED)
foreach(package liblz4 liburing libxxhash libzstd mimalloc)
  pkg_check_modules(${package} REQUIRED IMPORTED_TARGET ${package})
endforeach()

# Builds the current directory as the library tabletdb_<name>. The arguments are all that it may use.
function(add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(tabletdb_${name} STATIC ${sources})
  set_target_properties(tabletdb_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_link_libraries(tabletdb_${name} PUBLIC ${ARGN})
endfunction()

# Builds the current directory as the GoogleTest program <name>_test.
function(add_module_test name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock_main)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 600)
endfunction()

enable_testing()
include(GoogleTest)

file(GLOB modules CONFIGURE_DEPENDS src/*/CMakeLists.txt tests/*/CMakeLists.txt benchmarks/*/CMakeLists.txt)
foreach(module ${modules})
  cmake_path(GET module PARENT_PATH directory)
  # No test runs these programs, and the release build checks that they compile.
  if(TABLETDB_SANITIZERS AND directory MATCHES "/(benchmarks/(backup|boot|model_disk|runtime|scale|sstable|storage)|tests/fuzz)$")
    add_subdirectory(${directory} EXCLUDE_FROM_ALL)
  else()
    add_subdirectory(${directory})
  endif()
endforeach()
