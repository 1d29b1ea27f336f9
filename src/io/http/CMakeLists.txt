find_package(prometheus-cpp CONFIG REQUIRED)
genpin_library(http genpin_net prometheus-cpp::core)
