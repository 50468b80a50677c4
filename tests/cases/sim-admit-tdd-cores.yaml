# Busy hour at 8 carriers a core, with a crash. The cores are under half busy.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.on_time_share >= 0.999
# expect: uplink.refused_prb_share <= 0.01
# expect: downlink.blank_share <= 0.005
seed: 4101
duration_s: 0.1
sites: 48
carrier: {tdd: DDDSU, antennas: 4}
traffic: {uplink_load: 0.05, downlink_load: 0.24, site_skew: 0.4, snr_db: [-1, 22]}
pool: {servers: 8, cores_per_server: 3, port_gbps: 400, uppers: 4}
fronthaul: {gbps: 576, site_gbps: 50, buffer_kb: 16384, transport: dpdk}
events:
  - {at_s: 0.0629, do: kill, node: busiest}
simulation: {phy: modelled}
