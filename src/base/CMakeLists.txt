genpin_library(base absl::status absl::statusor absl::strings absl::str_format absl::log absl::check
               absl::log_globals absl::log_initialize absl::log_sink_registry
               absl::time absl::synchronization absl::flat_hash_map absl::flat_hash_set absl::cleanup
               absl::random_random OpenSSL::Crypto protobuf::libprotobuf Threads::Threads)
