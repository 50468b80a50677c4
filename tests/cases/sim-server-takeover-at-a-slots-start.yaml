# As sim-server-takeover-2000, with the kill at a slot's boundary, where its plans have just come.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: failovers[0].in_flight_blocks >= 800
# expect: failovers[0].reassign_us <= 300
# expect: failovers[0].on_time_blocks / failovers[0].in_flight_blocks >= 0.999
# expect: failovers[0].soft_buffers_kept == failovers[0].soft_buffers
seed: 5
duration_s: 0.04
sites: 60
pool: {servers: 6, placement: even}
traffic: {snr_db: [27, 28], small_share: 0, uplink_load: 0.01}
events:
  - {at_s: 0.01, do: surge, sites: server-0, uplink_load: 1}
  - {at_s: 0.02, do: kill, node: server-0}
