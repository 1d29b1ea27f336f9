add_executable(choice EXCLUDE_FROM_ALL choice.cc)
target_link_libraries(choice PRIVATE genpin_base)
add_executable(storms EXCLUDE_FROM_ALL storms.cc)
target_link_libraries(storms PRIVATE genpin_gateway)
