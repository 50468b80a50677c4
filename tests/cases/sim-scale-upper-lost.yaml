# An upper node does not come back, and the other takes its sites. In 0.6.0 half of the downlink was blank, and delivery waited for 2 s.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: downlink.played_share >= 0.95
# expect: uplink.refused_prb_share <= 0.01
# expect: uplink.delivery_us.p99 <= 100000
seed: 4101
duration_s: 2
sites: 4
carrier: {tdd: DDDSU, antennas: 4}
traffic: {uplink_load: 0.05, downlink_load: 0.24, site_skew: 0.4, snr_db: [-1, 22]}
pool: {servers: 3, cores_per_server: 8, port_gbps: 400, uppers: 2}
fronthaul: {gbps: 200, site_gbps: 50, buffer_kb: 16384}
simulation: {phy: modelled}
events:
  - {at_s: 0.02, do: kill, node: upper-0}
