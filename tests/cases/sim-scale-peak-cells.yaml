# Three full 4T4R cells at one site, as in scenarios/peak-cells.yaml.
# expect: held
simulation: {phy: modelled}
duration_s: 0.3
sites: 1
carriers_per_site: 3
carrier: {tdd: DDDSUUDDDD, antennas: 4, ul_layers: 2, dl_layers: 4, users: 6}
traffic: {uplink_load: 0.18, downlink_load: 0.7, site_skew: 0, small_share: 0, snr_db: [30, 30], target_bler: 0.01}
pool: {servers: 4, cores_per_server: 3, uppers: 1, port_gbps: 400}
fronthaul: {gbps: 400, site_gbps: 100, buffer_kb: 16384, transport: dpdk}
