genpin_library(scan genpin_signatures)
target_compile_options(genpin_scan PRIVATE -O3)
