# An idle start of 480 sites takes about twice the datagrams of 240, which took 109,008 in 0.6.0. 0.7.1 sent 306,000.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: counters.datagrams_out <= 2.1 * 109008
duration_s: 0.0005
sites: 480
pool: {servers: 80}
fronthaul: {gbps: 200}
traffic: {uplink_load: 0, downlink_load: 0}
