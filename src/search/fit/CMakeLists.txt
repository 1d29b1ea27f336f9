genpin_library(fit genpin_plan genpin_cpu)
target_link_libraries(fit_test PRIVATE genpin_build)
