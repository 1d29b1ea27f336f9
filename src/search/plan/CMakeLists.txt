genpin_library(plan genpin_sections genpin_codes genpin_tiled)
target_compile_options(genpin_plan PRIVATE -O3)
