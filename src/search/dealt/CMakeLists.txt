genpin_library(dealt genpin_scan)
target_compile_options(genpin_dealt PRIVATE -O3)
