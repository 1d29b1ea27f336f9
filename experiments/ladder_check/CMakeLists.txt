find_package(CLI11 CONFIG REQUIRED)
add_executable(ladder_check main.cc)
target_link_libraries(ladder_check PRIVATE genpin_fit genpin_build CLI11::CLI11)
# It reads which kind of round a search has chosen, which nothing else needs to know.
target_compile_options(ladder_check PRIVATE -fno-access-control)
