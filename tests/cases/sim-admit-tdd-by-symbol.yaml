# 160 busy carriers of four antennas fit 100 Gbit/s, if their radios hand over symbols as they end.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time and fronthaul.dropped == 0
# expect: uplink.refused_for.link == 0 and uplink.played_share >= 0.95
seed: 4101
duration_s: 0.1
sites: 40
radio: {hands_over: symbols}
pool: {servers: 8, cores_per_server: 8, port_gbps: 400, uppers: 2}
fronthaul: {gbps: 100, site_gbps: 50, transport: dpdk}
carrier: {tdd: DDDSU, antennas: 4}
traffic: {uplink_load: 0.05, downlink_load: 0.24, site_skew: 0.4, snr_db: [-1, 22]}
simulation: {phy: modelled}
