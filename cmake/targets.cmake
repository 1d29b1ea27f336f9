add_library(test_exit OBJECT ${PROJECT_SOURCE_DIR}/src/testing/exit_early.cc)
target_link_libraries(test_exit PRIVATE OpenSSL::Crypto)

# Sets `out` to the C++ files of the current directory's module. A sub-folder is a part of the module,
# unless it has a CMakeLists.txt and so is a module itself.
function(genpin_module_files out)
  file(GLOB files CONFIGURE_DEPENDS *.cc *.h)
  file(GLOB below CONFIGURE_DEPENDS */*.cc */*.h)
  foreach(file IN LISTS below)
    cmake_path(GET file PARENT_PATH folder)
    if(NOT EXISTS ${folder}/CMakeLists.txt)
      list(APPEND files ${file})
    endif()
  endforeach()
  set(${out} ${files} PARENT_SCOPE)
endfunction()

# genpin_library(NAME DEPENDENCY...) makes the library genpin_NAME from the current module's
# sources, and the test program NAME_test from its *_test.cc files. Headers named test_*.h or
# *_test.h are for tests alone.
function(genpin_library name)
  genpin_module_files(sources)
  set(tests ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cc$")
  list(FILTER sources EXCLUDE REGEX "_test\\.(cc|h)$|/test_[^/]*\\.h$")
  add_library(genpin_${name} STATIC ${sources})
  set_target_properties(genpin_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(genpin_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(genpin_${name} PUBLIC ${ARGN})
  file(RELATIVE_PATH module ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  set_property(GLOBAL APPEND PROPERTY GENPIN_MODULES ${module}=genpin_${name})
  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE genpin_${name} test_exit GTest::gmock GTest::gtest_main)
    # In parts, so that the longest program does not leave the other cores idle.
    foreach(part RANGE 3)
      add_test(NAME ${name}.${part} COMMAND ${name}_test)
      set_tests_properties(${name}.${part} PROPERTIES
        ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=${part}"
        FAIL_REGULAR_EXPRESSION "\\[  SKIPPED \\];YOU HAVE [0-9]+ DISABLED")
    endforeach()
  endif()
endfunction()
