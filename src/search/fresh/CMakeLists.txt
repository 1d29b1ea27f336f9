genpin_library(fresh genpin_scan)
