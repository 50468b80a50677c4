# small.yaml with the CPU-bound stand-in for a decoder: set us_per_block to what yours takes for 8448 bits.
duration_s: 30
sites: 6
pool:
  servers: 3
  cores_per_server: 4
decoder: {kind: tunable, us_per_block: 30, spread: 0.3}
