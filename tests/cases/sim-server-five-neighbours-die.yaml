# 35 of 40 servers are left. In 0.1.0 twelve sites get no ACK, and sixteen more are mostly refused.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.on_time_share >= 0.999
# expect: uplink.refused_prb_share <= 0.005
seed: 77001
duration_s: 0.35
events:
  - {at_s: 0.01, do: kill, node: server-8, for_s: 0.33}
  - {at_s: 0.04, do: kill, node: server-9, for_s: 0.30}
  - {at_s: 0.07, do: kill, node: server-10, for_s: 0.27}
  - {at_s: 0.10, do: kill, node: server-11, for_s: 0.24}
  - {at_s: 0.13, do: kill, node: server-12, for_s: 0.21}
