genpin_library(format genpin_filter genpin_math genpin_proto)
target_compile_options(genpin_format PRIVATE -O3)
