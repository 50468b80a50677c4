# Six sites with mixed carriers, TDD at 30 kHz beside FDD at 15 kHz, and the real LDPC decoder.
# scripts/demo scales sites, cores_per_server and duration_s down to fit the machine.
duration_s: 5
time_scale: auto
sites: 6
cells: mixed.csv
carrier: {tdd: DDDSU}
pool:
  servers: 3
  cores_per_server: 4
