add_executable(crowded EXCLUDE_FROM_ALL crowded.cc)
target_link_libraries(crowded PRIVATE genpin_gateway)
