find_package(prometheus-cpp CONFIG REQUIRED)
find_package(CURL REQUIRED)
genpin_library(controller genpin_conversion genpin_operator genpin_items genpin_fresh genpin_call_queue genpin_http genpin_status_page prometheus-cpp::core
               CURL::libcurl)
