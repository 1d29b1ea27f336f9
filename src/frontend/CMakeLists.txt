genpin_library(frontend genpin_http genpin_api gRPC::grpc++_reflection)
