find_package(Parquet CONFIG REQUIRED)
find_package(re2 CONFIG REQUIRED)
genpin_library(input genpin_base genpin_api genpin_build genpin_filter genpin_json genpin_store)
target_link_libraries(genpin_input PRIVATE Parquet::parquet_shared re2::re2)
