genpin_library(json genpin_base genpin_api)
