find_package(hwy CONFIG REQUIRED)
find_package(Eigen3 CONFIG REQUIRED)
genpin_library(index genpin_base genpin_proto hwy::hwy Eigen3::Eigen)
