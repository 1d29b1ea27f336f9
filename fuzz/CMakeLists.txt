# Part of the build under ASan alone. fuzz/run drives it.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(fuzz ${sources})
target_link_options(fuzz PRIVATE -fsanitize=fuzzer)
target_link_libraries(fuzz PRIVATE genpin_manifest genpin_build genpin_fit genpin_input genpin_grpc genpin_tower
                                   genpin_frames)
