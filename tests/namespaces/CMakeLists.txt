# The sanitizers see the same code in tests/live, in a tenth of the time.
if(RANPOOL_SANITIZE)
  return()
endif()
find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)

set(cases UdpByMulticast UdpTwice ReceiveOffload1500 ReceiveOffload9000 SmallMtuOnAHost FaultsOfTheSwitch)
if(RANPOOL_DPDK)
  list(APPEND cases DpdkOverAfPacket DpdkOnAVlan DpdkOverTwoLinks)
endif()

# Inside a user namespace, which needs no root, but for the cases that hold interrupts, which only root may do.
# Skipped where they are not allowed.
foreach(case IN LISTS cases)
  set(own -rnm)
  if(case MATCHES ReceiveOffload)
    set(own -nm)
  endif()
  add_test(NAME namespaces.${case}
           COMMAND sh -c "unshare ${own} sh -c 'mount -t tmpfs none /run && ip link add probe type bridge' || exit 77
                          exec unshare ${own} \"$0\" -B -m unittest test_namespaces.${case}" ${Python3_EXECUTABLE}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(namespaces.${case} PROPERTIES SKIP_RETURN_CODE 77 LABELS live RUN_SERIAL ON TIMEOUT 300
                       ENVIRONMENT "RANPOOL=${PROJECT_BINARY_DIR}/ranpool")
endforeach()
