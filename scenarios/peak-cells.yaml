# Full 100 MHz 4T4R cells, as NVIDIA counts them for Aerial: at least 1,544 Mbit/s down and 197 up each.
# A live run needs scripts/build --dpdk.
duration_s: 3
sites: 4
carriers_per_site: 3
carrier: {tdd: DDDSUUDDDD, antennas: 4, ul_layers: 2, dl_layers: 4, users: 6}
traffic: {uplink_load: 0.18, downlink_load: 0.7, site_skew: 0, small_share: 0, snr_db: [30, 30], target_bler: 0.01}
pool: {servers: 4, cores_per_server: 3, uppers: 4, port_gbps: 400}
fronthaul: {gbps: 400, site_gbps: 100, buffer_kb: 16384, transport: dpdk}
