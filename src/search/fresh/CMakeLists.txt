genpin_library(fresh genpin_lookup genpin_scan)
