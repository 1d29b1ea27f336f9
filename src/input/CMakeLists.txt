genpin_library(input genpin_base genpin_api)
