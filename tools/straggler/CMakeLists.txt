add_executable(straggler straggler.cc)
target_link_libraries(straggler PRIVATE genpin_frames absl::random_random)
