# A downlink slot at 15 kHz runs on into its second tick.
# expect: status == 0 and fronthaul.dropped == 0 and downlink.blank_share <= 0.005
duration_s: 0.12
sites: 24
carrier: {scs_khz: 15, prbs: 106, antennas: 2}
radio: {combining: radio}
traffic: {uplink_load: 0.01, downlink_load: 0.4, site_skew: 0.4, snr_db: [-1, 22]}
pool: {servers: 6, cores_per_server: 4, uppers: 2}
fronthaul: {gbps: 5.8, transport: dpdk}
simulation: {phy: modelled}
