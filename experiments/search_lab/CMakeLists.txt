find_package(CLI11 CONFIG REQUIRED)
add_executable(search_lab search_lab.cc)
target_link_libraries(search_lab PRIVATE genpin_index genpin_input genpin_tower CLI11::CLI11)
