# Needs AVX-512 VNNI and VBMI to run.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_executable(small_codes_lab small_codes_lab.cc sieve.cc small_replica.cc)
  target_link_libraries(small_codes_lab PRIVATE search_rig)
endif()
