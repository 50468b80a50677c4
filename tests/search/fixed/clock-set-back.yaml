# A verdict waited in a paused site's socket while its clock was set back, and was dated before its own slot.
duration_s: 0.03
sites: 1
carrier: {prbs: 51, users: 8}
pool: {servers: 3, cores_per_server: 2}
traffic: {uplink_load: 0.3}
simulation: {phy: modelled}
events:
  - {at_s: 0.01045, do: pause, node: site-0, for_s: 0.0015}
  - {at_s: 0.0115, do: clock, offset_us: -3762, node: site-0, for_s: 0.001376}
