genpin_library(simulation genpin_controller genpin_node absl::log_globals)
