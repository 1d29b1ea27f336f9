genpin_library(gateway genpin_wire genpin_node genpin_index genpin_tower $<TARGET_NAME_IF_EXISTS:genpin_frontend>)
