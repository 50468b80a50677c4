# One site of 12 full carriers on 96 idle cores. Its samples are more than one core can receive in a slot.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: surges[0].on_time_share >= 0.999
# expect: surges[0].refused_prb_share <= 0.02
# expect: surges[0].downlink_blank_share <= 0.005
seed: 7
duration_s: 0.1
sites: 2
carriers_per_site: 12
carrier: {antennas: 4, tdd: DDDSU}
simulation: {phy: modelled}
traffic: {uplink_load: 0.01, downlink_load: 0.01, snr_db: [20, 28], small_share: 0.02}
pool: {servers: 3, cores_per_server: 32, port_gbps: 800}
fronthaul: {gbps: 800, site_gbps: 400, buffer_kb: 16384}
events:
  - {at_s: 0.005, do: surge, sites: 0, uplink_load: 0.2, downlink_load: 0.6}
