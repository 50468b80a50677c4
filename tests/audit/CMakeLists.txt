find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)

foreach(name IN ITEMS rules.Rules soak.Schedule soak.Memory soak.Simulated soak.Live)
  add_test(NAME audit.${name} COMMAND Python3::Interpreter -B -m unittest test_${name}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(audit.${name} PROPERTIES LABELS audit TIMEOUT 600
                                                ENVIRONMENT RANPOOL_PROGRAM=${PROJECT_BINARY_DIR}/ranpool)
endforeach()
set_tests_properties(audit.soak.Live PROPERTIES LABELS live RUN_SERIAL ON)
if(RANPOOL_SANITIZE)
  set_property(TEST audit.soak.Live APPEND PROPERTY ENVIRONMENT RANPOOL_TIME_SCALE=50)
endif()
