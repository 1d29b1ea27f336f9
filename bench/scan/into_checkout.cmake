# For CMAKE_PROJECT_genpin_INCLUDE, in a checkout that has no scan_lab of its own.
cmake_language(EVAL CODE "cmake_language(DEFER CALL include [[${CMAKE_CURRENT_LIST_DIR}/scan_lab.cmake]])")
