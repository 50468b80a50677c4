# Repair traffic swamps a lightly loaded pool. In 0.1.0: 1,500 to 4,500 late slots and 32,000 socket overflows or more; simulated, 5.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect on a quiet host: uplink.slots_admitted - uplink.slots_on_time - uplink.slots_rig_late <= 150
duration_s: 3.5
sites: 8
pool: {servers: 3, cores_per_server: 2}
events:
  - {at_s: 0.5, do: kill, node: upper-0}
  - {at_s: 3, do: kill, node: server-1}
