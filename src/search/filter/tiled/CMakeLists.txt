genpin_library(tiled genpin_codes)
target_compile_options(genpin_tiled PRIVATE -O3)
