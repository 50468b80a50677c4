# A MAC gives a block up after two failures, in a fade. Sites and the upper node crash while gaps are unnamed, unsynced or unheard.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.delivered == uplink.acked
# expect: uplink.lost == 0 and counters.lost_blocks == 0 and users.unsettled == 0
# expect: counters.mac_gave_up > 1000
# expect: stuck_users.count == 0 and drained
# expect: counters.gaps < 200
seed: 26041
duration_s: 0.7
sites: 3
harq: {max_transmissions: 2}
pool: {servers: 3, cores_per_server: 2}
traffic: {uplink_load: 0.1, user_stay_s: 0.2}
events:
  - {at_s: 0, do: fade, sites: 0-2, db: 5}
  - {at_s: 0.0500, do: kill, node: site-0, for_s: 0.002}
  - {at_s: 0.1113, do: kill, node: upper-0, for_s: 0.002}
  - {at_s: 0.1726, do: kill, node: site-1, for_s: 0.02}
  - {at_s: 0.2339, do: reboot, node: upper-0, for_s: 0.02}
  - {at_s: 0.2952, do: kill, node: busiest, for_s: 0.02}
  - {at_s: 0.3565, do: pause, node: upper-0, for_s: 0.03}
  - {at_s: 0.4178, do: reboot, node: site-2, for_s: 0.01}
  - {at_s: 0.5, do: kill, node: site-0, for_s: 0.01}
  - {at_s: 0.501, do: reboot, node: upper-0, for_s: 0.005}
