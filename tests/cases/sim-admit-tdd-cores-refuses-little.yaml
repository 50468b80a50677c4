# sim-admit-tdd-cores, with the limit that it kept in 0.7.0.
# open bug: T1153
# expect: uplink.refused_prb_share <= 0.01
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
