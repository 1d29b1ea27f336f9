genpin_library(fit genpin_plan genpin_scan)
target_link_libraries(fit_test PRIVATE genpin_build)
