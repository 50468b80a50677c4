# Uplink blocks from a file instead of the traffic model. trace.csv is made up: two voice calls, a video
# upload, and two users who want more than their carrier has in slots 1000 to 1009.
duration_s: 1
time_scale: auto
sites: 2
carriers_per_site: 2
pool:
  servers: 3
  cores_per_server: 2
traffic: {trace: trace.csv}
