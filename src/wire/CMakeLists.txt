find_package(prometheus-cpp CONFIG REQUIRED)
genpin_library(wire genpin_base genpin_generation genpin_net prometheus-cpp::core OpenSSL::SSL)
