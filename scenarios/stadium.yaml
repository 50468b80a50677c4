# Kestrel, when the 30 sites around a stadium fill in the same slot. Demand is five times the mean and about twice
# the link. Too large for one machine in real time: use `ranpool simulate`, or `--set time_scale=auto`.
duration_s: 0.5
events:
  - {at_s: 0.1, do: surge, sites: 100-129, uplink_load: 1.0, for_s: 0.3}
