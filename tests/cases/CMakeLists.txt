# They judge the cost of work, mostly on large pools. A sanitizer would only slow them.
if(RANPOOL_SANITIZE)
  return()
endif()
find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)

file(GLOB scenarios CONFIGURE_DEPENDS *.yaml)
foreach(scenario IN LISTS scenarios)
  cmake_path(GET scenario STEM name)
  add_test(NAME cases.${name} COMMAND Python3::Interpreter -B expect.py --program $<TARGET_FILE:ranpool> ${name}.yaml
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(cases.${name} PROPERTIES LABELS cases TIMEOUT 300 COST 300)
  if(name MATCHES "^live-")
    set_tests_properties(cases.${name} PROPERTIES LABELS live RUN_SERIAL ON SKIP_RETURN_CODE 77)
  endif()
endforeach()
# Its 40 servers take one thread 90 s, and CI plays it beside two sanitized builds, so it starts first.
set_tests_properties(cases.sim-server-five-neighbours-die PROPERTIES TIMEOUT 900 COST 900)
