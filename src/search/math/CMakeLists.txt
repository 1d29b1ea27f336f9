find_package(hwy CONFIG REQUIRED GLOBAL)
find_package(Eigen3 CONFIG REQUIRED GLOBAL)
genpin_library(math genpin_base hwy::hwy hwy::hwy_contrib Eigen3::Eigen)
# The kernels keep vectors in arrays, which needs a vector size known at compile time.
target_compile_definitions(
  genpin_math PUBLIC "HWY_DISABLED_TARGETS=(HWY_SCALAR|HWY_SSE2|HWY_SSSE3|HWY_ALL_SVE|HWY_RVV)" HWY_BROKEN_EMU128=0)
target_compile_options(genpin_math PUBLIC -fno-math-errno -fno-trapping-math PRIVATE -O3)
