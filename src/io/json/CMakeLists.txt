find_package(re2 CONFIG REQUIRED)
genpin_library(json genpin_base genpin_api)
target_link_libraries(genpin_json PRIVATE re2::re2)
