# With GENPIN_SANITIZE, Clang builds the whole project for tests and fuzzers. `./dev sanitize` drives it.
if(GENPIN_SANITIZE STREQUAL "address")
  set(sanitizers -fsanitize=address,undefined,fuzzer-no-link -fno-sanitize-recover=all)
  set(ignored ${CMAKE_CURRENT_LIST_DIR}/ignored.txt)
  add_compile_options(-fsanitize-ignorelist=${ignored} -fsanitize-coverage-ignorelist=${ignored})
elseif(GENPIN_SANITIZE STREQUAL "thread")
  set(sanitizers -fsanitize=thread)
else()
  message(FATAL_ERROR "GENPIN_SANITIZE must be address or thread")
endif()

add_compile_definitions(_GLIBCXX_ASSERTIONS)
# Clang 18 changed how some of Abseil's templates are named, and the prebuilt libraries follow GCC.
add_compile_options(${sanitizers} -O1 -fno-omit-frame-pointer -fclang-abi-compat=17
                    "SHELL:-include ${CMAKE_CURRENT_LIST_DIR}/prebuilt_abseil.h")
# Only this machine's kernels: instrumenting every instruction set takes minutes.
add_compile_options(-march=native -DHWY_COMPILE_ONLY_STATIC)
add_link_options(${sanitizers})

add_library(sanitizer_support OBJECT ${CMAKE_CURRENT_LIST_DIR}/${GENPIN_SANITIZE}.cc)
target_link_libraries(sanitizer_support PRIVATE absl::synchronization OpenSSL::Crypto)

# Most of a file's time goes into the libraries' headers. The ordinary build does not precompile them, so it still
# finds a missing include. Targets that share them must agree on these options.
add_compile_options(-fno-math-errno -fno-trapping-math -pthread)
set(CMAKE_CXX_COMPILE_OPTIONS_PIE ${CMAKE_CXX_COMPILE_OPTIONS_PIC})
file(CONFIGURE OUTPUT common_headers.cc CONTENT "")
add_library(common_headers OBJECT ${PROJECT_BINARY_DIR}/common_headers.cc)
target_link_libraries(common_headers PRIVATE protobuf::libprotobuf)
target_precompile_headers(common_headers PRIVATE ${CMAKE_CURRENT_LIST_DIR}/common_headers.h)

# genpin_sanitize(DIRECTORY...) completes these directories' targets. Call it once all are defined.
function(genpin_sanitize)
  foreach(directory IN LISTS ARGN)
    get_property(targets DIRECTORY ${directory} PROPERTY BUILDSYSTEM_TARGETS)
    foreach(target IN LISTS targets)
      get_property(type TARGET ${target} PROPERTY TYPE)
      get_property(options TARGET ${target} PROPERTY COMPILE_OPTIONS)
      if(type MATCHES "EXECUTABLE|STATIC_LIBRARY" AND NOT -O3 IN_LIST options)
        target_precompile_headers(${target} REUSE_FROM common_headers)
      endif()
      if(type STREQUAL "EXECUTABLE")
        target_link_libraries(${target} PRIVATE sanitizer_support)
        set_property(TARGET ${target} PROPERTY ENABLE_EXPORTS ON)
      elseif(type STREQUAL "STATIC_LIBRARY")
        target_link_libraries(${target} PRIVATE absl::config)  # for prebuilt_abseil.h
      endif()
    endforeach()
  endforeach()
endfunction()
