find_package(prometheus-cpp CONFIG REQUIRED)
genpin_library(controller genpin_control genpin_http genpin_statuspage prometheus-cpp::core)
