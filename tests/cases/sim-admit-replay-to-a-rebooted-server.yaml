# A server reboots while its site is down, and gets copies of old plans. They are no sign of a queue on the link.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.delivered >= 20
# expect: uplink.refused_prb_share == 0
duration_s: 0.16
simulation: {phy: modelled}
sites: 1
carriers_per_site: 1
carrier: {prbs: 51, users: 16, antennas: 2, scs_khz: 15, ul_layers: 2, tdd: DDDSU}
pool: {servers: 2, cores_per_server: 3}
fronthaul: {gbps: 200, mtu: 1500, distance_km: 30}
traffic: {uplink_load: 0.06, downlink_load: 0}
events:
  - {at_s: 0.034, do: reboot, node: site-0, state: empty, for_s: 0.054}
  - {at_s: 0.034, do: reboot, node: server-0, state: empty, for_s: 0.002}
  - {at_s: 0.034, do: reboot, node: server-1, state: empty, for_s: 0.002}
  - {at_s: 0.055, do: replay, age_s: 0.055, for_s: 0.02}
