genpin_library(build genpin_codes absl::hash)
target_compile_options(genpin_build PRIVATE -O3)
