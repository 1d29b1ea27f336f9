genpin_library(log genpin_record)
