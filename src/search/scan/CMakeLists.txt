genpin_library(scan genpin_codes)
target_compile_options(genpin_scan PRIVATE -O3)
