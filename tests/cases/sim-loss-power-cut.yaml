# Every server loses power while the upper layers are away. In 0.1.0 hundreds of acknowledged blocks are lost, thousands wait for ever, and all promises read "kept".
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.delivered == uplink.acked
# expect: stuck_users.count == 0
duration_s: 1
sites: 6
pool: {servers: 3, cores_per_server: 4}
events:
  - {at_s: 0.2, do: kill, node: upper-0, for_s: 0.7}
  - {at_s: 0.6, do: kill, node: servers, for_s: 0.1}
