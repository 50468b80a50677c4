# Kestrel Mobile in a quiet hour: 960 carriers, 40 servers and one 100 Gbit/s fronthaul. Too large to run live
# in real time on one machine, so use `ranpool simulate`. But for the first two, these values are the defaults.
duration_s: 1
time_scale: auto
sites: 240
carriers_per_site: 4
carrier: {prbs: 273, users: 64}
harq: {deadline_us: 2000}
pool:
  servers: 40
  cores_per_server: 16
fronthaul:
  gbps: 100
  site_gbps: 25
  distance_km: 15
traffic:
  uplink_load: 0.03
  downlink_load: 0.06
