# Runs check_names.py on all sources before anything is compiled.
file(GLOB_RECURSE named_sources CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} src/*.h src/*.cc)
add_custom_command(OUTPUT names.checked DEPENDS cmake/check_names.py ${named_sources}
  COMMAND Python3::Interpreter cmake/check_names.py ${named_sources}
  COMMAND ${CMAKE_COMMAND} -E touch ${PROJECT_BINARY_DIR}/names.checked
  COMMENT "Checking that no type is defined twice" WORKING_DIRECTORY ${PROJECT_SOURCE_DIR} VERBATIM)
add_custom_target(genpin_names DEPENDS names.checked)
add_dependencies(genpin_base genpin_names)
