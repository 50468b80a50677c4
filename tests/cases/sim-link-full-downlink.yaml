# kestrel-layers.yaml at a quarter of its size. The downlink has 86% of what the link can take at this lead, through a crash.
# expect: status == 0 and promises.on_time and fronthaul.dropped == 0
# expect: fronthaul.downlink_gbps >= 15 and downlink.blank_share <= 0.005
# expect: split.name == "radio" and split.site_budget_us == 150 and 0 < split.site_added_us < split.site_ffts_us
seed: 2
duration_s: 0.12
sites: 32
carrier: {tdd: DDDSU, antennas: 4}
radio: {combining: radio}
traffic: {uplink_load: 0.05, downlink_load: 0.24, site_skew: 0.4, snr_db: [-1, 22]}
pool: {servers: 8, cores_per_server: 2, uppers: 2, port_gbps: 400}
fronthaul: {gbps: 27, site_gbps: 50, transport: dpdk}
simulation: {phy: modelled}
events:
  - {at_s: 0.0528, do: kill, node: busiest}
