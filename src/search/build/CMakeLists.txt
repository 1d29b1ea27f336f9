genpin_library(build genpin_format)
target_compile_options(genpin_build PRIVATE -O3)
