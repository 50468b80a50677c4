# The owner and dealer dies, and the standby owns no site. It must still have link bytes until the site has noticed.
# seeds: 1 to 4
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.refused == 0
duration_s: 0.1
sites: 1
carriers_per_site: 1
pool: {servers: 3, cores_per_server: 2}
traffic: {uplink_load: 0.3}
simulation: {phy: modelled}
events:
  - {at_s: 0.02, do: kill, node: server-0}
