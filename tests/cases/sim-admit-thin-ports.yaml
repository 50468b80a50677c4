# A lasting overload of ports that need over a slot for a full carrier's samples. Each server's first block of a slot must be repaid.
# seeds: 88 to 95
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.refused_prb_share >= 0.35
duration_s: 0.15
simulation: {phy: modelled}
sites: 2
carriers_per_site: 4
carrier: {prbs: 273, users: 2, tdd: none, antennas: 4}
pool: {servers: 2, cores_per_server: 4, port_gbps: 2}
fronthaul: {gbps: 3, mtu: 1500, distance_km: 15}
harq: {deadline_us: 2000, plan_lead_slots: 2}
downlink: {lead_slots: 3}
traffic: {uplink_load: 0.05, downlink_load: 0.03, snr_db: [5, 28], target_bler: 0.1}
