# All modules share one include path, so the compiler would accept any include. These run
# check_includes.py before each target is compiled.
find_package(Python3 REQUIRED COMPONENTS Interpreter)

# Sets `out` to the targets of ours whose headers `target` may include.
function(genpin_declared target out)
  get_property(pending TARGET ${target} PROPERTY LINK_LIBRARIES)
  set(declared)
  while(pending)
    list(POP_FRONT pending next)
    if(next MATCHES "^genpin_" AND TARGET ${next} AND NOT next IN_LIST declared)
      list(APPEND declared ${next})
      get_property(public TARGET ${next} PROPERTY INTERFACE_LINK_LIBRARIES)
      list(APPEND pending ${public})
    endif()
  endwhile()
  set(${out} ${declared} PARENT_SCOPE)
endfunction()

# genpin_check_includes(DIRECTORY...) checks these directories' targets. Call it once all are defined.
function(genpin_check_includes)
  set(script ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/check_includes.py)
  file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/includes)
  get_property(modules GLOBAL PROPERTY GENPIN_MODULES)
  foreach(directory IN LISTS ARGN)
    get_property(targets DIRECTORY ${directory} PROPERTY BUILDSYSTEM_TARGETS)
    foreach(target IN LISTS targets)
      get_property(listed TARGET ${target} PROPERTY SOURCES)
      set(sources)
      foreach(source IN LISTS listed)
        cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY ${directory})
        cmake_path(RELATIVE_PATH source BASE_DIRECTORY ${PROJECT_SOURCE_DIR})
        list(APPEND sources ${source})
      endforeach()
      genpin_declared(${target} declared)
      set(stamp ${PROJECT_BINARY_DIR}/includes/${target})
      add_custom_command(OUTPUT ${stamp} DEPENDS ${script} ${sources}
        COMMAND Python3::Interpreter ${script} ${target} --sources ${sources} --declared ${declared} --modules ${modules}
        COMMAND ${CMAKE_COMMAND} -E touch ${stamp}
        COMMENT "Checking the includes of ${target}" WORKING_DIRECTORY ${PROJECT_SOURCE_DIR} VERBATIM)
      add_custom_target(${target}_includes DEPENDS ${stamp})
      add_dependencies(${target} ${target}_includes)
    endforeach()
  endforeach()
endfunction()
