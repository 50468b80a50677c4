# 704 busy carriers on four servers of 32 cores, of which one crashes. 0.7.1 kept a margin for a second crash, and
# refused 20% of PRBs with the cores 26% busy.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.played_share >= 0.98 and downlink.played_share >= 0.98
# expect: uplink.refused_prb_share <= 0.02
# expect: downlink.blank_share <= 0.005
seed: 8102
duration_s: 0.07
sites: 176
carrier: {tdd: DDDSU, antennas: 4}
traffic: {uplink_load: 0.05, downlink_load: 0.24, site_skew: 0.4, snr_db: [-1, 22]}
pool: {servers: 4, cores_per_server: 32, uppers: 8, port_gbps: 800}
fronthaul: {gbps: 1600, site_gbps: 50, buffer_kb: 16384, transport: dpdk}
simulation: {phy: modelled, slowdown: 1.7}
events:
  - {at_s: 0.0203, do: kill, node: busiest}
