add_executable(json_cost EXCLUDE_FROM_ALL main.cc)
target_link_libraries(json_cost PRIVATE genpin_input genpin_json)
