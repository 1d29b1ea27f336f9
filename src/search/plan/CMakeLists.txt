genpin_library(plan genpin_signatures)
target_compile_options(genpin_plan PRIVATE -O3)
