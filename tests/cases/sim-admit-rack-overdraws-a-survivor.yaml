# Both servers of a rack fill their part of one survivor's time, and then die together (after search seed 115000160).
# seeds: 1 to 4
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.delivered_mbps >= 3300
# expect: uplink.refused_prb_share >= 0.4
duration_s: 0.03
sites: 500
carriers_per_site: 1
carrier: {prbs: 51, users: 4, tdd: DSUUU}
pool: {servers: 6, cores_per_server: 6, domains: 3, uppers: 9}
decoder: {kind: tunable, us_per_block: 17.5}
fronthaul: {gbps: 193.3, mtu: 1500}
traffic: {uplink_load: 0.1, downlink_load: 0.15, site_skew: 0, small_share: 0, snr_db: [26, 28]}
simulation: {phy: modelled}
events:
  - {at_s: 0.007101, do: surge, sites: 154-377, uplink_load: 0.5, for_s: 0.013795}
  - {at_s: 0.018995, do: kill, node: server-2}
  - {at_s: 0.018995, do: kill, node: server-5}
