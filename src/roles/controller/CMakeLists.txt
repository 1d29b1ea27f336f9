find_package(prometheus-cpp CONFIG REQUIRED)
genpin_library(controller genpin_operator genpin_items genpin_fresh genpin_grpc genpin_http genpin_status_page prometheus-cpp::core)
