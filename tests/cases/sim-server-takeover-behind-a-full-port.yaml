# A TDD surge queues at the survivors' ports, and the dead server's last heartbeats wait in that queue.
# open bug: T3
# seeds: 1 to 8
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.refused_prb_share >= 0.35
# expect: failovers[0].reassign_us <= 300
duration_s: 0.012
sites: 30
carrier: {tdd: DU}
harq: {deadline_us: 3000}
pool: {servers: 3, cores_per_server: 24, port_gbps: 25}
fronthaul: {gbps: 300, distance_km: 30}
simulation: {phy: modelled}
events:
  - {at_s: 0.002, do: surge, uplink_load: 0.5, downlink_load: 0.5}
  - {at_s: 0.009735, do: kill, node: server-1}
