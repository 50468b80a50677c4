# An upper node reboots while its only site is off. It must get the time elsewhere, or it cannot stand in for the other.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: sites[0].downlink_blank_share <= 0.05
seed: 300
duration_s: 1
sites: 2
carriers_per_site: 1
pool: {servers: 3, cores_per_server: 2, uppers: 2}
simulation: {phy: modelled}
events:
  - {at_s: 0.01, do: pool, change: drain, nodes: [site-1]}
  - {at_s: 0.1, do: kill, node: site-1}
  - {at_s: 0.11, do: reboot, node: upper-1, for_s: 0.01}
  - {at_s: 0.3, do: kill, node: upper-0}
