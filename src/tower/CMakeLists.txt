find_package(ONNX CONFIG REQUIRED)
find_path(ONNXRUNTIME_INCLUDE onnxruntime_cxx_api.h PATH_SUFFIXES onnxruntime/core/session REQUIRED)

# The library is the one in ONNX Runtime's wheel. The older one that comes with the headers has the same
# soname, so our copy gets a soname that nothing else answers to.
set(soname libonnxruntime.so.1.32.0)
find_file(ONNXRUNTIME_IN_WHEEL ${soname} PATHS ${CMAKE_PREFIX_PATH}
          PATH_SUFFIXES lib/python3.12/site-packages/onnxruntime/capi REQUIRED NO_CACHE)
set(onnxruntime ${CMAKE_BINARY_DIR}/lib/${soname})
if(NOT EXISTS ${onnxruntime})
  file(MAKE_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
  execute_process(COMMAND patchelf --set-soname ${soname} --output ${onnxruntime} ${ONNXRUNTIME_IN_WHEEL}
                  COMMAND_ERROR_IS_FATAL ANY)
endif()

genpin_library(tower genpin_base genpin_math genpin_proto ONNX::onnx ${onnxruntime})
target_include_directories(genpin_tower SYSTEM PUBLIC ${ONNXRUNTIME_INCLUDE})
find_package(re2 CONFIG REQUIRED)
target_link_libraries(genpin_tower PRIVATE re2::re2)
set_source_files_properties(direct/kernels.cc direct/operators.cc PROPERTIES COMPILE_OPTIONS -O3
                            SKIP_PRECOMPILE_HEADERS ON)
