# The stadium surge, with the busiest server dying at its peak.
duration_s: 0.5
events:
  - {at_s: 0.1, do: surge, sites: 100-129, uplink_load: 1.0, for_s: 0.3}
  - {at_s: 0.25, do: kill, node: busiest}
