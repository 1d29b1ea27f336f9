include(${CMAKE_CURRENT_LIST_DIR}/scan_lab.cmake)
