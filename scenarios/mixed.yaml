# Six made-up sites with the carriers that real ones have: TDD at 30 kHz beside FDD at 15 kHz, with two or four
# antennas and up to four layers. A server is killed on the way.
duration_s: 2
time_scale: auto
cells: mixed.csv
carrier: {tdd: DDDSU}
pool:
  servers: 3
  cores_per_server: 4
events:
  - {at_s: 1, do: kill, node: busiest, for_s: 0.5}
