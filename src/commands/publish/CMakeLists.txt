genpin_library(publish genpin_operator genpin_index genpin_input genpin_tower absl::crc32c)
