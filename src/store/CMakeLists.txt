genpin_library(store genpin_base)
