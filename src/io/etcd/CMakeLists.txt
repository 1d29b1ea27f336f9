genpin_library(etcd genpin_base genpin_proto genpin_grpc)
