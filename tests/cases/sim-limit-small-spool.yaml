# One burst in flight fills the least spool, with blocks that wait for earlier ones.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: stuck_users.count == 0
seed: 40032
duration_s: 1.12
sites: 3
carriers_per_site: 1
pool: {servers: 3, cores_per_server: 4, uppers: 1, soft_state: none, held_mb: 0.1, ack_after: disk}
traffic: {uplink_load: 0.2, downlink_load: 0.1}
simulation: {phy: modelled, shared_storage: false}
disk: {sync_us: 50, mb_per_s: 5000}
spool: {mb: 0.25}
events:
  - {at_s: 0.21, do: pause, node: upper-0, for_s: 0.3}
  - {at_s: 0.509, do: reboot, node: site-0, for_s: 0.05}
