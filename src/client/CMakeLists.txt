# The client uses only headers of the other modules, so it installs with the API alone.
genpin_library(client genpin_api absl::statusor absl::strings absl::time absl::synchronization
               absl::flat_hash_map absl::btree Threads::Threads)
target_include_directories(genpin_client PUBLIC $<INSTALL_INTERFACE:include>)
set_target_properties(genpin_client PROPERTIES EXPORT_NAME client)
set_target_properties(genpin_api PROPERTIES EXPORT_NAME api)

# cmake --install build --component client --prefix DIR
set(generated ${PROJECT_BINARY_DIR}/proto/genpin/v1)
install(TARGETS genpin_client genpin_api EXPORT genpin-targets ARCHIVE DESTINATION lib COMPONENT client)
install(FILES client.h DESTINATION include/genpin COMPONENT client)
install(FILES ${generated}/candidates.pb.h ${generated}/candidates.grpc.pb.h
              ${PROJECT_SOURCE_DIR}/proto/genpin/v1/candidates.proto
        DESTINATION include/genpin/v1 COMPONENT client)
install(EXPORT genpin-targets NAMESPACE genpin:: DESTINATION lib/cmake/genpin COMPONENT client)
install(FILES genpin-config.cmake DESTINATION lib/cmake/genpin COMPONENT client)
