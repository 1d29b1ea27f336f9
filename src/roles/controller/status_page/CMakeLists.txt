# The page is compiled in, so that a controller needs no files beside it.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page.html)
file(READ page.html page)
file(CONFIGURE OUTPUT page.inc CONTENT "R\"html(@page@)html\"\n" @ONLY)

genpin_library(status_page)
target_include_directories(genpin_status_page PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
