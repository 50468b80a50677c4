# The stadium surge with a decoder so slow, and a link so wide, that the cores run out first.
duration_s: 0.5
decoder: {kind: tunable, us_per_block: 150}
fronthaul: {gbps: 400}
events:
  - {at_s: 0.1, do: surge, sites: 100-129, uplink_load: 1.0, for_s: 0.3}
