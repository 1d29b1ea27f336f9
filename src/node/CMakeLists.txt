find_package(prometheus-cpp CONFIG REQUIRED)
genpin_library(node genpin_base genpin_control genpin_generation genpin_rpc genpin_security genpin_store
               prometheus-cpp::core)
