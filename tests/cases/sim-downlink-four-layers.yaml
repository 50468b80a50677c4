# Full 100 MHz cells of four layers keep their peak rate, 1,544 Mbit/s each, through a server's crash.
# expect: status == 0
# expect: downlink.aired_mbps / carriers >= 1544
# expect: downlink.blank <= downlink.slots_with_data / 200
duration_s: 0.5
sites: 4
carriers_per_site: 3
carrier: {tdd: DDDSUUDDDD, dl_layers: 4, users: 6}
traffic: {uplink_load: 0.02, downlink_load: 0.7, site_skew: 0, small_share: 0, snr_db: [30, 30], target_bler: 0.01}
pool: {servers: 4, cores_per_server: 3, uppers: 4, port_gbps: 400}
fronthaul: {gbps: 400, site_gbps: 100, buffer_kb: 16384, transport: dpdk}
simulation: {phy: modelled}
events: [{at_s: 0.2, do: kill, node: server-0}]
