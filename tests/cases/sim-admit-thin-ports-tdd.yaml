# As sim-admit-thin-ports, with three servers that may each grant a full carrier in the one uplink slot.
# seeds: 174 to 181
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.refused_prb_share >= 0.35
duration_s: 0.15
simulation: {phy: modelled}
sites: 8
carriers_per_site: 2
carrier: {prbs: 273, users: 2, tdd: DDDSU, antennas: 4}
pool: {servers: 3, cores_per_server: 1, port_gbps: 2}
fronthaul: {gbps: 10, mtu: 1500, distance_km: 0}
harq: {deadline_us: 2000, plan_lead_slots: 1}
downlink: {lead_slots: 3}
traffic: {uplink_load: 0.05, downlink_load: 0.06, snr_db: [-8, 0], target_bler: 0.1}
