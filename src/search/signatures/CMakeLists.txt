genpin_library(signatures genpin_format)
target_compile_options(genpin_signatures PRIVATE -O3)
