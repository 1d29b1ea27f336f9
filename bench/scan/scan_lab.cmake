# main.py also adds this to the build of another checkout, so that one program times both.
find_package(CLI11 CONFIG REQUIRED)
file(GLOB scan_lab_sources CONFIGURE_DEPENDS ${CMAKE_CURRENT_LIST_DIR}/*.cc ${CMAKE_CURRENT_LIST_DIR}/*.h)
add_executable(scan_lab ${scan_lab_sources})
target_link_libraries(scan_lab PRIVATE genpin_fit CLI11::CLI11)
