find_package(nlohmann_json REQUIRED)
ranpool_test(launch LIVE TIMEOUT 300 ranpool::launch nlohmann_json::nlohmann_json)
add_dependencies(test_launch ranpool)

# DPDK's libraries are not built for the sanitizers.
if(RANPOOL_DPDK AND NOT RANPOOL_SANITIZE)
  add_test(NAME launch.FaultsOverDpdk COMMAND test_launch --gtest_filter=*FaultTest*:*Reboots*:*Damaged*:*Drained*)
  set_tests_properties(launch.FaultsOverDpdk PROPERTIES LABELS live RUN_SERIAL ON TIMEOUT 600
                                                        ENVIRONMENT RANPOOL_TEST_TRANSPORT=dpdk)
endif()
