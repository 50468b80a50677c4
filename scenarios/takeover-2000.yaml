# A server of 32 cores dies with over 2,000 code blocks in flight, at the default deadline, decoder and MTU. The sixteen
# sites that it owns fill up with all that its 100 Gbit/s port can take. For `ranpool simulate`.
duration_s: 0.03
sites: 96
carrier: {users: 512}
pool: {servers: 6, cores_per_server: 32, placement: even}
fronthaul: {gbps: 200}
traffic: {uplink_load: 0.005, downlink_load: 0.01, snr_db: [27, 28], small_share: 0.4, user_skew: 0}
events:
  - {at_s: 0.01, do: surge, sites: server-0, uplink_load: 1}
  - {at_s: 0.02025, do: kill, node: server-0}
