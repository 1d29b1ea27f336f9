cmake_minimum_required(VERSION 3.28)
project(genpin VERSION 0.1.0 LANGUAGES C CXX)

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

option(GENPIN_EXPERIMENTS "Also build experiments/" OFF)

enable_testing()
include(cmake/check_includes.cmake)
include(cmake/targets.cmake)

add_subdirectory(proto)
file(GLOB_RECURSE modules CONFIGURE_DEPENDS src/CMakeLists.txt)
if(GENPIN_EXPERIMENTS)
  file(GLOB experiments CONFIGURE_DEPENDS experiments/*/CMakeLists.txt)
endif()
foreach(module IN LISTS modules experiments)
  cmake_path(GET module PARENT_PATH directory)
  add_subdirectory(${directory})
  list(APPEND directories ${directory})
endforeach()
genpin_check_includes(${directories})
