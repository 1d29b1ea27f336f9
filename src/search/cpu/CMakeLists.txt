genpin_library(cpu genpin_dealt)
