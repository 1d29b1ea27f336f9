genpin_library(tls genpin_base OpenSSL::SSL)
