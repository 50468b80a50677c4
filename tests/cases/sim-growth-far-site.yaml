# A site comes with a longer fibre, more antennas, another spacing and the pool's first TDD pattern. One server
# hears of it late.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.missed == 0
# expect: all(site.acked_mbps > 0 for site in sites)
# expect: all(site.downlink_blank_share == 0 and site.refused_prb_share == 0 for site in sites[:4])
seed: 23
duration_s: 0.12
cells: |
  site,prbs,fibre_km,antennas,scs_khz,tdd_pattern
  a,273,5,1,30,
  a,273,5,1,30,
  b,273,9,2,30,
  c,273,2,1,30,
  d,273,7,2,30,
  far,273,40,4,30,DDDSU
  far,106,40,2,15,
traffic: {uplink_load: 0.2, downlink_load: 0.2}
pool: {servers: 3, cores_per_server: 4}
simulation: {phy: modelled}
events:
  - {at_s: 0.02, do: lag_map, nodes: server-1, age_s: 0.02}
  - {at_s: 0.02, do: pool, change: apply, nodes: site-4}
  - {at_s: 0.06, do: pool, change: add, nodes: site-4}
