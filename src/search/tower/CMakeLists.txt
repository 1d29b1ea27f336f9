find_package(ONNX CONFIG REQUIRED)
find_package(onnxruntime CONFIG REQUIRED)
# The package's own include path lacks the directory that holds the headers.
find_path(ONNXRUNTIME_INCLUDE onnxruntime_cxx_api.h PATH_SUFFIXES onnxruntime/core/session REQUIRED)
genpin_library(tower genpin_base genpin_proto ONNX::onnx onnxruntime::onnxruntime)
target_include_directories(genpin_tower SYSTEM PUBLIC ${ONNXRUNTIME_INCLUDE})
