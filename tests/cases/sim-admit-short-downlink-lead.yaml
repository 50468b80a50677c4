# An idle pool with a downlink lead of one slot. There is time enough: without pacing nothing is blank.
# or refused: lead_slots
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: downlink.blank_share <= 0.005
duration_s: 0.25
sites: 2
carriers_per_site: 2
downlink: {lead_slots: 1}
pool: {servers: 3, cores_per_server: 1}
traffic: {uplink_load: 0.01, downlink_load: 0.3, site_skew: 0}
simulation: {phy: modelled}
