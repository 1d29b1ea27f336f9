genpin_library(build genpin_format absl::hash)
target_compile_options(genpin_build PRIVATE -O3)
