find_package(prometheus-cpp CONFIG REQUIRED)
genpin_library(node genpin_base genpin_record genpin_manifest genpin_format genpin_grpc genpin_tls genpin_store
               prometheus-cpp::core)
