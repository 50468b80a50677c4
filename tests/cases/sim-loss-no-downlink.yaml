# The upper node's host keeps TAI and the others UTC. In 0.1.0 it hands in 63 of 17,481 downlink slots, and the run says "Held".
# expect: downlink.slots_with_data >= 17000 or not held
duration_s: 0.5
sites: 6
pool: {servers: 3, cores_per_server: 4}
events:
  - {at_s: 0, do: clock, node: upper-0, offset_us: 37000000}
