# Carriers with two TDD patterns, three special slots and offsets, on the real receiver. One has uplink only in its special slot.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink and promises.on_time
# expect: uplink.played_share >= 0.95
# expect: uplink.refused_prb_share <= 0.02
seed: 1
duration_s: 0.1
carrier: {users: 16}
pool: {servers: 3, cores_per_server: 4}
events:
  - {at_s: 0.0515, do: kill, node: busiest}
cells: |
  site,prbs,antennas,scs_khz,tdd_pattern,special_slot,offset_to_carrier,ul_prb_util,dl_prb_util
  a,51,2,30,DDDSU,6:4:4,102,50%,50%
  a,51,2,30,DDDDDDDSUU,10:2:2,2199,50%,30%
  b,52,2,15,DS,3:2:9,0,40%,40%
