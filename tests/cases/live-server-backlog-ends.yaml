# In 0.1.0, 500 to 1,100 slots are late over a second after the upper node is back.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect on a quiet host: uplink.slots_admitted - uplink.slots_on_time - uplink.slots_rig_late <= 150
duration_s: 6
sites: 16
pool: {servers: 3, cores_per_server: 2}
events:
  - {at_s: 0.5, do: pause, node: upper-0, for_s: 2}
seed: 4
