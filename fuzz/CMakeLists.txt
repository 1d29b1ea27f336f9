# The whole project again, built by Clang under ASan and UBSan, plus the fuzzer. fuzz/run drives it.
cmake_minimum_required(VERSION 3.28)
project(genpin_fuzz LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(sanitizers -fsanitize=address,undefined,fuzzer-no-link -fno-sanitize-recover=all)
add_compile_definitions(NDEBUG _GLIBCXX_ASSERTIONS)
# Clang 18 changed how some of Abseil's templates are named, and the prebuilt libraries follow GCC.
add_compile_options(${sanitizers} -O1 -g1 -fno-omit-frame-pointer -fclang-abi-compat=17
                    "SHELL:-include ${CMAKE_CURRENT_SOURCE_DIR}/prebuilt_abseil.h")
# Only this machine's kernels: instrumenting every instruction set takes minutes.
add_compile_options(-march=native -DHWY_COMPILE_ONLY_STATIC)
add_link_options(${sanitizers})
add_subdirectory(.. genpin EXCLUDE_FROM_ALL)
# These parse nothing, and their linear algebra takes minutes to instrument.
set_source_files_properties(../src/search/index/geometry.cc ../src/search/index/list_encoder.cc
                            TARGET_DIRECTORY genpin_index PROPERTIES COMPILE_OPTIONS -fno-sanitize=all)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(fuzz ${sources})
target_link_options(fuzz PRIVATE -fsanitize=fuzzer)
target_link_libraries(fuzz PRIVATE genpin_manifest genpin_index genpin_input genpin_grpc genpin_tower
                                   genpin_frames)
