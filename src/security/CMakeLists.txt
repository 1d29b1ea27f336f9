genpin_library(security genpin_base gRPC::grpc++ OpenSSL::SSL)
