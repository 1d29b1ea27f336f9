# Compiles the libraries' headers once. clang-tidy runs without them, and so still finds a missing include.
# journal/ci-time.md has the measurements.

# All that share a precompiled header must agree on these.
set(shared_options -fno-math-errno -fno-trapping-math -pthread)
set(CMAKE_CXX_COMPILE_OPTIONS_PIE ${CMAKE_CXX_COMPILE_OPTIONS_PIC})
if(CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
  list(APPEND shared_options "SHELL:-Xclang -fno-pch-timestamp")  # for ccache
else()
  set(test_options -Og)  # Optimising a test takes longer than running it.
endif()

foreach(name common_headers test_headers)
  file(CONFIGURE OUTPUT ${name}.cc CONTENT "")
  add_library(${name} OBJECT ${PROJECT_BINARY_DIR}/${name}.cc)
  target_link_libraries(${name} PRIVATE protobuf::libprotobuf)
  target_compile_options(${name} PRIVATE ${shared_options})
  target_precompile_headers(${name} PRIVATE ${CMAKE_CURRENT_LIST_DIR}/${name}.h)
endforeach()
target_link_libraries(test_headers PRIVATE GTest::gmock)
target_compile_options(test_headers PRIVATE ${test_options})

function(genpin_reuse target headers)
  target_link_libraries(${target} PRIVATE $<COMPILE_ONLY:protobuf::libprotobuf>)
  target_compile_options(${target} PRIVATE ${shared_options} ${ARGN})
  target_precompile_headers(${target} REUSE_FROM ${headers})
endfunction()

# genpin_precompile(DIRECTORY...) lets these directories' targets use them. Call it once all are defined.
# Libraries that are built with -O3 go without. The search's tests stay optimised, since they use brute force.
function(genpin_precompile)
  foreach(directory IN LISTS ARGN)
    get_property(targets DIRECTORY ${directory} PROPERTY BUILDSYSTEM_TARGETS)
    foreach(target IN LISTS targets)
      get_property(type TARGET ${target} PROPERTY TYPE)
      get_property(options TARGET ${target} PROPERTY COMPILE_OPTIONS)
      if(-O3 IN_LIST options)
        continue()
      elseif(target MATCHES "_test$" AND NOT directory MATCHES "/src/search/")
        genpin_reuse(${target} test_headers ${test_options})
      elseif(type MATCHES "EXECUTABLE|STATIC_LIBRARY")
        genpin_reuse(${target} common_headers)
      endif()
    endforeach()
  endforeach()
endfunction()
