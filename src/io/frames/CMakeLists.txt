find_package(prometheus-cpp CONFIG REQUIRED)
genpin_library(frames genpin_base genpin_manifest genpin_net genpin_sections prometheus-cpp::core OpenSSL::SSL)
