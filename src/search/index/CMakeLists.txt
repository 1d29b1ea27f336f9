find_package(hwy CONFIG REQUIRED)
find_package(Eigen3 CONFIG REQUIRED)
genpin_library(index genpin_base genpin_proto hwy::hwy hwy::hwy_contrib Eigen3::Eigen)
# The kernels keep vectors in arrays, which needs a vector size known at compile time.
target_compile_definitions(
  genpin_index PUBLIC "HWY_DISABLED_TARGETS=(HWY_SCALAR|HWY_SSE2|HWY_SSSE3|HWY_ALL_SVE|HWY_RVV)"
                       HWY_BROKEN_EMU128=0)
target_compile_options(genpin_index PRIVATE -O3 -fno-math-errno -fno-trapping-math)
