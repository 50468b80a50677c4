# Most sites surge both ways on small servers, and one dies at about that moment.
# seeds: 5076 to 5090
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.refused_prb_share >= 0.35
duration_s: 0.022
sites: 32
carriers_per_site: 6
carrier: {antennas: 1}
pool: {servers: 3, cores_per_server: 4, uppers: 1}
fronthaul: {gbps: 100, distance_km: 30, mtu: 1500}
spool: {mb: off}
traffic: {site_skew: 0, snr_db: [15, 28]}
simulation: {phy: modelled}
events:
  - {at_s: 0.009448, do: surge, sites: 5-31, uplink_load: 0.3, downlink_load: 1, for_s: 0.012}
  - {at_s: 0.011130, do: kill, node: server-1, for_s: 0.02}
