# genpin_api holds the public messages, genpin_proto those of the cluster itself.
function(genpin_protos target)
  file(GLOB_RECURSE protos CONFIGURE_DEPENDS ${ARGN})
  add_library(${target} STATIC ${protos})
  target_include_directories(${target} SYSTEM PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}>)
  target_link_libraries(${target} PUBLIC protobuf::libprotobuf)
  target_compile_options(${target} PRIVATE -w)
  protobuf_generate(TARGET ${target} IMPORT_DIRS ${CMAKE_CURRENT_SOURCE_DIR})
endfunction()

genpin_protos(genpin_api genpin/v1/*.proto)
genpin_protos(genpin_proto genpin/internal/*.proto)
target_link_libraries(genpin_proto PUBLIC genpin_api)

# Only tests use gRPC's library: they hold src/io/grpc against it.
find_package(gRPC CONFIG REQUIRED)
add_library(genpin_grpc_stubs STATIC)
target_link_libraries(genpin_grpc_stubs PUBLIC genpin_proto gRPC::grpc++)
target_compile_options(genpin_grpc_stubs PRIVATE -w)
protobuf_generate(
  TARGET genpin_grpc_stubs IMPORT_DIRS ${CMAKE_CURRENT_SOURCE_DIR} LANGUAGE grpc
  PROTOS genpin/v1/candidates.proto genpin/internal/health.proto
  GENERATE_EXTENSIONS .grpc.pb.h .grpc.pb.cc
  PLUGIN "protoc-gen-grpc=$<TARGET_FILE:gRPC::grpc_cpp_plugin>")
