genpin_library(sections genpin_base)
