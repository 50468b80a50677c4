# The busiest site is placed on the core that also deals the link. Four such servers refuse nothing.
# open bug: T8509
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.refused_prb_share <= 0.01
duration_s: 0.1
pool: {servers: 10, cores_per_server: 4}
simulation: {phy: modelled, slowdown: 3, bundles: false}
cells: |
  site,bandwidth_mhz,ul_prb_util,dl_prb_util
  Centre,100,10%,28%
  Centre,100,10%,28%
  Centre,100,10%,28%
  V0,10,8%,12%
  V0,10,8%,12%
  V0,10,8%,12%
  V1,10,8%,12%
  V1,10,8%,12%
  V1,10,8%,12%
  V2,10,8%,12%
  V2,10,8%,12%
  V2,10,8%,12%
  V3,10,8%,12%
  V3,10,8%,12%
  V3,10,8%,12%
  V4,10,8%,12%
  V4,10,8%,12%
  V4,10,8%,12%
  V5,10,8%,12%
  V5,10,8%,12%
  V5,10,8%,12%
  V6,10,8%,12%
  V6,10,8%,12%
  V6,10,8%,12%
  V7,10,8%,12%
  V7,10,8%,12%
  V7,10,8%,12%
  V8,10,8%,12%
  V8,10,8%,12%
  V8,10,8%,12%
  V9,10,8%,12%
  V9,10,8%,12%
  V9,10,8%,12%
  V10,10,8%,12%
  V10,10,8%,12%
  V10,10,8%,12%
  V11,10,8%,12%
  V11,10,8%,12%
  V11,10,8%,12%
  V12,10,8%,12%
  V12,10,8%,12%
  V12,10,8%,12%
  V13,10,8%,12%
  V13,10,8%,12%
  V13,10,8%,12%
  V14,10,8%,12%
  V14,10,8%,12%
  V14,10,8%,12%
  V15,10,8%,12%
  V15,10,8%,12%
  V15,10,8%,12%
