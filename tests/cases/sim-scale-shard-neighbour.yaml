# Sites share a shard with one that surges, on an idle pool and through a crash.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: surges[0].on_time_share >= 0.999
# expect: surges[0].bystander_refused_share <= 0.01
# expect: surges[0].refused_prb_share <= 0.02
seed: 22
duration_s: 0.2
sites: 12
carriers_per_site: 8
carrier: {antennas: 4, tdd: DDDSU}
simulation: {phy: modelled}
traffic: {uplink_load: 0.03, downlink_load: 0.15, snr_db: [2, 22]}
pool: {servers: 3, cores_per_server: 16, uppers: 1, port_gbps: 800}
fronthaul: {gbps: 800, site_gbps: 100, buffer_kb: 16384, transport: dpdk}
events:
  - {at_s: 0.02, do: surge, sites: 0-1, uplink_load: 0.15, downlink_load: 0.45}
  - {at_s: 0.05, do: kill, node: server-1}
