genpin_library(security genpin_base gRPC::grpc++ OpenSSL::SSL)
target_link_libraries(security_test PRIVATE genpin_api)
