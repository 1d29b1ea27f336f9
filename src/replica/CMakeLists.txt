genpin_library(replica genpin_wire genpin_node genpin_index $<TARGET_NAME_IF_EXISTS:genpin_http>)
