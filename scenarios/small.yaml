# 24 carriers on 12 pool cores in real time, with the default traffic and the LDPC decoder.
duration_s: 30
sites: 6
pool:
  servers: 3
  cores_per_server: 4
