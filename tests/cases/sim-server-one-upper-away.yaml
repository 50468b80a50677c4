# One upper node of four dies. In 0.1.0 its blocks fill the held memory, and the other three's sites have two thirds of their attempts refused.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: outages[0].bystander_refused_share <= 0.005
duration_s: 2
sites: 24
pool: {servers: 4, cores_per_server: 4, uppers: 4, held_mb: 8}
fronthaul: {gbps: 10}
simulation: {shared_storage: false, phy: modelled}
traffic: {site_skew: 0}
seed: 77005
events:
  - {at_s: 0.1, do: kill, node: upper-0}
