# As near to takeover-2000.yaml as one machine of 32 cores comes in real time, at the default deadline, decoder and MTU.
# The sites of one server fill up for a few slots, and it dies.
duration_s: 0.6
sites: 18
carrier: {users: 512}
pool: {servers: 3, cores_per_server: 6, placement: even}
traffic: {uplink_load: 0.005, downlink_load: 0.005, snr_db: [27, 28], small_share: 0.4, user_skew: 0}
events:
  - {at_s: 0.5, do: surge, sites: server-0, uplink_load: 1, for_s: 0.006}
  - {at_s: 0.50425, do: kill, node: server-0}
