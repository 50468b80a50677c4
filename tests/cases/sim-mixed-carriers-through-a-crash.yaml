# Every kind of carrier at once, with the real PHY on waveforms, while a server dies.
# expect: held and not phy_modelled
# expect: uplink.delivered == uplink.acked > 800
# expect: 0.05 < uplink.first_try_bler
# expect: len(failovers) == 1
duration_s: 0.3
cells: |
  site,duplex,scs_khz,bandwidth_mhz,antennas,ul_layers,dl_layers,block_check,ul_prb_util,dl_prb_util
  A,TDD,30,20,4,4,4,pool,30%,30%
  A,FDD,15,10,2,2,2,crc,20%,30%
  A,FDD,15,5,1,1,1,pool,20%,30%
  B,TDD,15,10,4,2,3,crc,30%,30%
  B,FDD,30,10,2,1,2,pool,20%,30%
carrier: {tdd: DDDSU}
radio: {samples: time}
simulation: {phy: real}
pool: {servers: 3, cores_per_server: 2}
events:
  - {at_s: 0.1502, do: kill, node: busiest}
