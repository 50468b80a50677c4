# This lead hands the fullest downlink slots in just as the uplink needs the cores. They wait, and are not refused.
# expect: status == 0 and promises.on_time and downlink.blank_share <= 0.002
duration_s: 0.3
sites: 30
carrier: {tdd: DDDSU, antennas: 4}
radio: {combining: radio}
traffic: {uplink_load: 0.05, downlink_load: 0.24, site_skew: 0.4, snr_db: [-1, 22]}
pool: {servers: 4, cores_per_server: 2, uppers: 2, port_gbps: 400}
fronthaul: {gbps: 100, site_gbps: 50, transport: dpdk}
simulation: {phy: modelled}
downlink: {lead_slots: 4}
