# The stadium up and down at 29 carriers a core. In 0.1.0 the switch drops 10,332 packets, and 36% of bystanders' attempts are refused.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: surges[0].on_time_share >= 0.999
# expect: fronthaul.dropped == 0
# expect: surges[0].bystander_refused_share <= 0.02
# expect: uplink.refused_prb_share >= 0.15
seed: 77001
duration_s: 0.15
pool: {servers: 11, cores_per_server: 3}
events:
  - {at_s: 0.03, do: surge, sites: 100-129, uplink_load: 1.0, downlink_load: 1.0, for_s: 0.1}
