# sim-admit-switch-stutters on ten seeds. A stall must not be taken for a slow link.
# seeds: 1 to 10
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.refused_prb_share <= 0.07
duration_s: 0.3
sites: 24
pool: {servers: 4, cores_per_server: 3}
fronthaul: {gbps: 37.5}
events:
  - {at_s: 0.02, do: pause, node: switch, for_s: 0.001}
  - {at_s: 0.0211, do: pause, node: switch, for_s: 0.0015}
  - {at_s: 0.0227, do: pause, node: switch, for_s: 0.002}
  - {at_s: 0.0248, do: pause, node: switch, for_s: 0.0025}
  - {at_s: 0.0274, do: pause, node: switch, for_s: 0.003}
  - {at_s: 0.0305, do: pause, node: switch, for_s: 0.0035}
