find_package(CLI11 CONFIG REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(genpin ${sources})
target_compile_definitions(genpin PRIVATE GENPIN_VERSION="${PROJECT_VERSION}")
target_link_libraries(genpin PRIVATE CLI11::CLI11 absl::log_initialize)

# The program links every module.
file(GLOB modules CONFIGURE_DEPENDS ../*/CMakeLists.txt)
foreach(module IN LISTS modules)
  cmake_path(GET module PARENT_PATH directory)
  cmake_path(GET directory FILENAME name)
  target_link_libraries(genpin PRIVATE $<TARGET_NAME_IF_EXISTS:genpin_${name}>)
endforeach()
