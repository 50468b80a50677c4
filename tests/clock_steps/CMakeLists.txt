# The sanitizers stand in for clock_gettime themselves.
if(RANPOOL_SANITIZE)
  return()
endif()
find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)

# In a network namespace of its own, which needs no root. Skipped where that is not allowed.
foreach(case IN ITEMS boots_ahead boots_behind spike_and_restart dip leap_second_and_restarts small_step_ahead
                       small_step_back during_a_run)
  add_test(NAME clock_steps.${case}
           COMMAND sh -c "unshare -rn ip link set lo up || exit 77
                          exec unshare -rn \"$0\" -B -m unittest test_clock_steps.Steps.test_${case}" ${Python3_EXECUTABLE}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(clock_steps.${case} PROPERTIES SKIP_RETURN_CODE 77 LABELS live RUN_SERIAL ON TIMEOUT 120
                       ENVIRONMENT "RANPOOL=${PROJECT_BINARY_DIR}/ranpool")
endforeach()
