add_executable(pin_lock EXCLUDE_FROM_ALL pin_lock.cc)
target_link_libraries(pin_lock PRIVATE genpin_base)
