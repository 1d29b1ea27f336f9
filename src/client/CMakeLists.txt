genpin_library(client genpin_api genpin_grpc absl::btree)
target_include_directories(genpin_client PUBLIC $<INSTALL_INTERFACE:include>)
set_target_properties(genpin_client PROPERTIES EXPORT_NAME client)
target_link_libraries(client_test PRIVATE genpin_gateway_api genpin_grpc_stubs genpin_local_cluster)

# cmake --install build --component client --prefix DIR
install(FILES client.h DESTINATION include/genpin COMPONENT client)
install(FILES ${PROJECT_BINARY_DIR}/proto/genpin/v1/candidates.pb.h
              ${PROJECT_SOURCE_DIR}/proto/genpin/v1/candidates.proto
        DESTINATION include/genpin/v1 COMPONENT client)
install(FILES genpin-config.cmake DESTINATION lib/cmake/genpin COMPONENT client)
# Deferred until all modules are defined.
cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR} CALL install
               TARGETS genpin_client genpin_api genpin_grpc genpin_net genpin_tls genpin_base
               EXPORT genpin-targets ARCHIVE DESTINATION lib COMPONENT client)
cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR} CALL install
               EXPORT genpin-targets NAMESPACE genpin:: DESTINATION lib/cmake/genpin COMPONENT client)
