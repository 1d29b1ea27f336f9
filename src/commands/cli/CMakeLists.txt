find_package(CLI11 CONFIG REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(genpin ${sources})
target_compile_definitions(genpin PRIVATE CLI11_COMPILE GENPIN_VERSION="${PROJECT_VERSION}")
target_link_libraries(genpin PRIVATE CLI11::CLI11 absl::log_initialize)
target_link_libraries(genpin PRIVATE genpin_gateway genpin_replica genpin_controller genpin_operator genpin_publish
                                     genpin_item_commands genpin_load genpin_local_cluster)
