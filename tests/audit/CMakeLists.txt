find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)

# Under a sanitizer each simulated soak takes a minute or more, so each is a test of its own.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS test_soak.py)
file(READ test_soak.py text)
string(REGEX REPLACE ".*\nclass Simulated" "" text "${text}")
string(REGEX REPLACE "\nclass .*" "" text "${text}")
string(REGEX MATCHALL "def test_[a-z0-9_]+" soaks "${text}")
list(TRANSFORM soaks REPLACE "def " "soak.Simulated.")

foreach(name IN ITEMS rules.Rules soak.Schedule soak.Memory ${soaks} soak.Live)
  add_test(NAME audit.${name} COMMAND Python3::Interpreter -B -m unittest test_${name}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(audit.${name} PROPERTIES LABELS audit TIMEOUT 600
                                                ENVIRONMENT RANPOOL_PROGRAM=${PROJECT_BINARY_DIR}/ranpool)
endforeach()
list(TRANSFORM soaks PREPEND audit.)
set_tests_properties(${soaks} PROPERTIES COST 600 ENVIRONMENT RANPOOL_PROGRAM=${PROJECT_BINARY_DIR}/ranpool-planted)
set_tests_properties(audit.soak.Live PROPERTIES LABELS live RUN_SERIAL ON)
if(RANPOOL_SANITIZE)
  set_property(TEST audit.soak.Live APPEND PROPERTY ENVIRONMENT RANPOOL_TIME_SCALE=50)
endif()

# Its application is built against the installation, of which a sanitized build makes none.
if(NOT RANPOOL_SANITIZE)
  # A disk can be filled only where a test may mount one.
  execute_process(COMMAND unshare -rm mount -t tmpfs disk ${CMAKE_CURRENT_BINARY_DIR} RESULT_VARIABLE refused
                  ERROR_QUIET)
  if(refused EQUAL 0)
    set(with_mounts unshare -rm env RANPOOL_MAY_MOUNT=1)
  endif()
  add_test(NAME audit.drill COMMAND ${with_mounts} ${Python3_EXECUTABLE} -B -m unittest test_drill
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(audit.drill PROPERTIES LABELS live RUN_SERIAL ON TIMEOUT 600 COST 900 FIXTURES_REQUIRED installed
                                              ENVIRONMENT RANPOOL_PREFIX=${PROJECT_BINARY_DIR}/tests/package/prefix)
endif()
