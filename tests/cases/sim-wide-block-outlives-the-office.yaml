# Wide blocks pass only with attempts that their sites have dropped. The upper node is away, and then all servers lose them.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.delivered == uplink.acked
# expect: stuck_users.count == 0
duration_s: 0.6
sites: 2
carriers_per_site: 1
carrier: {users: 2}
pool: {servers: 3, cores_per_server: 1}
decoder: {kind: tunable, us_per_block: 400}
radio: {kept_mb: 1}
spool: {mb: off}
traffic: {snr_db: [26, 28], downlink_load: 0}
simulation: {phy: modelled}
events:
  - {at_s: 0.005, do: kill, node: upper-0, for_s: 0.55}
  - {at_s: 0.5, do: kill, node: servers, for_s: 0.01}
