genpin_library(net genpin_base genpin_tls)
