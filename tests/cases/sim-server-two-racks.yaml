# Thirty one-core servers in two racks, at 2% load and with no event. With `domains: hosts` every slot is on time.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
duration_s: 0.2
sites: 90
carriers_per_site: 1
pool: {servers: 30, cores_per_server: 1, domains: 2}
traffic: {uplink_load: 0.02, downlink_load: 0.02}
simulation: {phy: modelled}
