genpin_library(lookup genpin_format)
