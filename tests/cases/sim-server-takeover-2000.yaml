# Default deadline, decoder, cores and MTU, with a link and ports that let about 2,000 code blocks be in flight on one server.
# The kill is where a slot has the most in flight. A faster pool has fewer, so the count is only a floor.
# seeds: 3 to 5
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: failovers[0].in_flight_blocks >= 1400
# expect: failovers[0].reassign_us <= 300
# expect: failovers[0].on_time_blocks / failovers[0].in_flight_blocks >= 0.999
# expect: failovers[0].soft_buffers_kept == failovers[0].soft_buffers
duration_s: 0.04
sites: 72
pool: {servers: 6, placement: even, port_gbps: 200}
fronthaul: {gbps: 200}
traffic: {snr_db: [27, 28], small_share: 0, uplink_load: 0.01}
events:
  - {at_s: 0.01, do: surge, sites: server-0, uplink_load: 1}
  - {at_s: 0.0203, do: kill, node: server-0}
