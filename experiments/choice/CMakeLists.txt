add_executable(choice EXCLUDE_FROM_ALL choice.cc)
target_link_libraries(choice PRIVATE genpin_base)
