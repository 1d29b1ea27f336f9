genpin_library(items genpin_log genpin_format)
