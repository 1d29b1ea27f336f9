find_package(CLI11 CONFIG REQUIRED)
add_executable(answer_queries answer_queries.cc)
target_link_libraries(answer_queries PRIVATE genpin_fit CLI11::CLI11)
