find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)

# The sanitizers keep freed memory back, so it is not flat under them.
if(NOT RANPOOL_SANITIZE)
  add_test(NAME service.short
           COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/service.py --program ${PROJECT_BINARY_DIR}/ranpool
                   --seconds 12 --time-scale 20 --history-mb 0.1 --set traffic.uplink_load=0.3
                   --set traffic.downlink_load=0.3 --set carrier.prbs=51 --no-trend)
  set_tests_properties(service.short PROPERTIES LABELS live RUN_SERIAL ON TIMEOUT 300)
endif()
