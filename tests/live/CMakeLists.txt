ranpool_test(live ranpool::live ranpool::phy)

# In a network namespace of its own, where that is allowed.
add_test(NAME live.SmallLoopbackMtu
         COMMAND sh -c "unshare -rn ip link set lo up || exit 77
                        exec unshare -rn sh -c 'ip link set lo up mtu 1500 && exec \"$0\" --gtest_filter=*UdpPortTest*' \"$0\""
                 $<TARGET_FILE:test_live>)
set_tests_properties(live.SmallLoopbackMtu PROPERTIES SKIP_RETURN_CODE 77 LABELS live RUN_SERIAL ON)
