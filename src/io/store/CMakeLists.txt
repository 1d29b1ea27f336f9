find_package(AWSSDK CONFIG REQUIRED COMPONENTS s3)
find_package(CURL REQUIRED)
genpin_library(store genpin_base genpin_net genpin_tls CURL::libcurl aws-cpp-sdk-s3 aws-cpp-sdk-core AWS::aws-crt-cpp)
target_link_libraries(store_test PRIVATE genpin_local_cluster)  # to start SeaweedFS
