find_package(PkgConfig REQUIRED)
find_package(ZLIB REQUIRED)
pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET GLOBAL libnghttp2)
genpin_library(grpc genpin_api genpin_net PkgConfig::nghttp2 ZLIB::ZLIB)
