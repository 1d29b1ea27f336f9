genpin_library(build genpin_format absl::crc32c)
target_compile_options(genpin_build PRIVATE -O3)
