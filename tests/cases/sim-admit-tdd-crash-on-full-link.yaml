# A surge fills the longest window, and a server dies as the last samples of a slot reach it.
# seeds: 1 to 3
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.refused_for.link > 0 and uplink.stages_us.send.max > 1100
# expect: uplink.on_time_share == 1 and fronthaul.dropped == 0
duration_s: 0.05
sites: 12
pool: {servers: 4, cores_per_server: 8, uppers: 2}
fronthaul: {gbps: 40, buffer_kb: 410, transport: dpdk}
carrier: {tdd: DDDSU, antennas: 4}
traffic: {uplink_load: 0.05, downlink_load: 0.24, site_skew: 0.4, snr_db: [-1, 22]}
simulation: {phy: modelled}
events:
  - {at_s: 0.01, do: surge, sites: 0-7, uplink_load: 0.2, for_s: 0.03}
  - {at_s: 0.02625, do: kill, node: server-1, for_s: 0.02}
