genpin_library(seal genpin_base genpin_proto genpin_input OpenSSL::Crypto)
