genpin_library(filter genpin_api genpin_math genpin_proto)
target_compile_options(genpin_filter PRIVATE -O3)
find_package(Parquet CONFIG REQUIRED)
target_link_libraries(filter_test PRIVATE Parquet::parquet_shared)
