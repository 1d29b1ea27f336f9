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

# genpin_sanitize(DIRECTORY...) completes these directories' targets. Call it once all are defined.
function(genpin_sanitize)
  foreach(directory IN LISTS ARGN)
    get_property(targets DIRECTORY ${directory} PROPERTY BUILDSYSTEM_TARGETS)
    foreach(target IN LISTS targets)
      get_property(type TARGET ${target} PROPERTY TYPE)
      if(type STREQUAL "EXECUTABLE")
        target_link_libraries(${target} PRIVATE sanitizer_support)
        set_property(TARGET ${target} PROPERTY ENABLE_EXPORTS ON)
      elseif(type STREQUAL "STATIC_LIBRARY")
        target_link_libraries(${target} PRIVATE absl::config)  # for prebuilt_abseil.h
      endif()
    endforeach()
  endforeach()
endfunction()
