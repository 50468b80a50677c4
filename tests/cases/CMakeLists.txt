# They judge the simulated cost of work, on large pools. A sanitizer would only slow them.
if(RANPOOL_SANITIZE)
  return()
endif()
find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)

foreach(name IN ITEMS
    sim-loss-no-downlink
    sim-loss-office-dies-at-once
    sim-loss-power-cut
    sim-loss-reboots
    sim-loss-stale-pair
    sim-loss-two-crashes
    sim-server-gigabit-link
    sim-server-large-blocks
    sim-server-link-falls
    sim-server-one-upper-away
    sim-server-stadium-both-ways
    sim-server-stadium-wide-link
    sim-server-surge-default-servers
    sim-loss-unplayed-rows
    sim-server-one-spare-is-enough
    sim-server-five-neighbours-die
    sim-server-kestrel-three-servers
    sim-server-takeover-2000
)
  add_test(NAME cases.${name} COMMAND Python3::Interpreter -B expect.py --program $<TARGET_FILE:ranpool> ${name}.yaml
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(cases.${name} PROPERTIES LABELS cases TIMEOUT 300 COST 300)
  if(name MATCHES "^live-")
    set_tests_properties(cases.${name} PROPERTIES LABELS live RUN_SERIAL ON)
  endif()
endforeach()
