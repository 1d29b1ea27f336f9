find_package(CLI11 CONFIG REQUIRED)
add_executable(search_lab search_lab.cc)
target_link_libraries(search_lab PRIVATE genpin_fit genpin_input CLI11::CLI11)
