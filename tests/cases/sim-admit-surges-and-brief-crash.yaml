# Most sites surge to full load both ways, and a server is away for 9 ms from the surge's first slot (search seed 920237).
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.refused_prb_share >= 0.45
seed: 920237
duration_s: 0.05
sites: 39
carriers_per_site: 6
carrier: {antennas: 4}
pool: {servers: 3, cores_per_server: 3, uppers: 1}
fronthaul: {gbps: 191, distance_km: 30}
traffic: {site_skew: 0, snr_db: [15, 28]}
simulation: {phy: modelled}
events:
  - {at_s: 0.006939, do: surge, sites: 7-38, uplink_load: 1, downlink_load: 1, for_s: 0.013864}
  - {at_s: 0.006984, do: kill, node: server-2, for_s: 0.00878}
