find_package(CURL REQUIRED)
genpin_library(local_cluster genpin_base genpin_conversion genpin_operator genpin_proto genpin_tls genpin_store CURL::libcurl)

# Where this build's etcd and SeaweedFS are, so that the program finds them with nothing activated.
cmake_path(GET CMAKE_CXX_COMPILER PARENT_PATH toolchain_bin)
set_source_files_properties(process.cc PROPERTIES COMPILE_DEFINITIONS GENPIN_TOOLCHAIN_BIN="${toolchain_bin}")
