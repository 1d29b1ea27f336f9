cmake_minimum_required(VERSION 3.28)
project(genpin VERSION 0.8.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

# The prebuilt Abseil needs NDEBUG in every configuration, so invariants use CHECK.
add_compile_definitions(NDEBUG)
# conda's libstdc++ is configured for an old glibc. Without this, a timed wait on a condition variable
# follows the wall clock, and setting that back by an hour stops heartbeats for an hour.
add_compile_definitions(_GLIBCXX_USE_PTHREAD_COND_CLOCKWAIT=1)
add_compile_options(-O2 -g1 -Wall -Wextra -Wno-missing-field-initializers)
add_link_options(-Wl,--as-needed)

find_package(Threads REQUIRED)
find_package(absl CONFIG REQUIRED)
find_package(Protobuf CONFIG REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(GTest CONFIG REQUIRED)

# This builds the measurements and the designs that lost. It is off because the product needs none of them.
# Turn it on to repeat a figure of the journal. See journal/README.md.
option(GENPIN_EXPERIMENTS "Also build experiments/" OFF)
# This finds memory errors or races. It is off because the program then runs several times slower.
# `./dev sanitize` turns it on, in a build directory of its own. See journal/sanitizers.md.
set(GENPIN_SANITIZE "" CACHE STRING "address (with UBSan and the fuzzers), thread, or empty")

enable_testing()
if(GENPIN_SANITIZE)
  include(cmake/sanitizers/sanitizers.cmake)
endif()
include(cmake/check_includes.cmake)
include(cmake/precompiled/precompiled.cmake)
include(cmake/targets.cmake)

add_subdirectory(proto)
file(GLOB_RECURSE modules CONFIGURE_DEPENDS src/CMakeLists.txt)
if(GENPIN_EXPERIMENTS)
  file(GLOB experiments CONFIGURE_DEPENDS experiments/*/CMakeLists.txt)
endif()
if(GENPIN_SANITIZE STREQUAL "address")
  list(APPEND modules ${PROJECT_SOURCE_DIR}/fuzz/CMakeLists.txt)
endif()
foreach(module IN LISTS modules experiments)
  cmake_path(GET module PARENT_PATH directory)
  add_subdirectory(${directory})
  list(APPEND directories ${directory})
endforeach()
add_subdirectory(tools/straggler)
add_subdirectory(bench/scan)
genpin_check_includes(${directories})
include(cmake/check_names.cmake)
genpin_precompile(${directories})
if(GENPIN_SANITIZE)
  genpin_sanitize(${directories})
endif()
