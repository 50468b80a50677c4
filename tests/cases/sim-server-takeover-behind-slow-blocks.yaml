# As sim-server-takeover-early-in-surge, with every core in a code block of about 200 us.
# seeds: 403 to 426
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: failovers[0].reassign_us <= 300
# expect: uplink.refused_prb_share >= 0.5
duration_s: 0.05
sites: 30
pool: {servers: 3, cores_per_server: 8}
decoder: {kind: tunable, us_per_block: 200}
simulation: {phy: modelled}
events:
  - {at_s: 0.03, do: surge, sites: 0-29, uplink_load: 0.5, for_s: 0.04}
  - {at_s: 0.046, do: kill, node: busiest}
