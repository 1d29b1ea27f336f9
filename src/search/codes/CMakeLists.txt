genpin_library(codes genpin_format)
target_compile_options(genpin_codes PRIVATE -O3)
