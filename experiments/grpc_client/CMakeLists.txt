# `genpin load` on gRPC's library, in plain text: give it as --generator to ../frontend/measure.py.
set(cli ${PROJECT_SOURCE_DIR}/src/commands/cli)
find_package(gRPC CONFIG REQUIRED)
add_executable(library_load EXCLUDE_FROM_ALL library_link.cc ${cli}/cli11.cc ${cli}/main.cc ${cli}/options.cc ${cli}/load.cc)
target_compile_definitions(library_load PRIVATE $<TARGET_PROPERTY:genpin,COMPILE_DEFINITIONS>)
target_link_libraries(library_load PRIVATE gRPC::grpc++ genpin_load genpin_input genpin_local_cluster genpin_node)
