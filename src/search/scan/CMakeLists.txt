genpin_library(scan genpin_codes genpin_sections genpin_tiled)
target_compile_options(genpin_scan PRIVATE -O3)
