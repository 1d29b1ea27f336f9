genpin_library(net genpin_base genpin_security)
