genpin_library(security genpin_base OpenSSL::SSL)
