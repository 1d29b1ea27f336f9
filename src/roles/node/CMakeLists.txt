find_package(prometheus-cpp CONFIG REQUIRED)
genpin_library(node genpin_base genpin_record genpin_manifest genpin_format genpin_fresh genpin_grpc genpin_net genpin_tls genpin_store
               genpin_frames prometheus-cpp::core)
set_source_files_properties(node.cc PROPERTIES COMPILE_DEFINITIONS GENPIN_VERSION="${PROJECT_VERSION}")
