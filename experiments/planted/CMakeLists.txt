find_package(CLI11 CONFIG REQUIRED)
add_executable(planted_requests main.cc catalog.cc cases.cc cluster.cc truth.cc)
target_link_libraries(planted_requests PRIVATE genpin_fit genpin_build genpin_fresh CLI11::CLI11)
