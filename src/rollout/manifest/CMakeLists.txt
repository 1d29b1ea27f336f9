genpin_library(manifest genpin_base genpin_proto OpenSSL::Crypto)
