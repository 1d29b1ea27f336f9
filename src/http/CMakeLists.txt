find_package(prometheus-cpp CONFIG REQUIRED)
genpin_library(http genpin_base genpin_security prometheus-cpp::core)
