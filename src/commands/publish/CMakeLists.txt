genpin_library(publish genpin_operator genpin_items genpin_build genpin_fit genpin_input genpin_seal genpin_tower absl::crc32c)
