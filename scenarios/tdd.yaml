# small.yaml on a TDD band. The same uplink data comes in one slot of five, at every site at once.
duration_s: 10
sites: 6
carrier: {tdd: DDDSU}
pool:
  servers: 3
  cores_per_server: 4
