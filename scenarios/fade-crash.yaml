# In a fade so deep that first tries fail and blocks pass only by combining, servers are killed in turn. Compare
# `uplink.second_try_success` with each failover's `soft_buffers_passed`, and again with `--set pool.soft_state=none`.
duration_s: 1
sites: 12
pool: {servers: 4, cores_per_server: 3}
simulation: {phy: real}
events:
  - {at_s: 0, do: fade, db: 4}
  - {at_s: 0.1, do: kill, node: server-0, for_s: 0.05}
  - {at_s: 0.2, do: kill, node: server-1, for_s: 0.05}
  - {at_s: 0.3, do: kill, node: server-2, for_s: 0.05}
  - {at_s: 0.4, do: kill, node: server-3, for_s: 0.05}
  - {at_s: 0.5, do: kill, node: server-0, for_s: 0.05}
  - {at_s: 0.6, do: kill, node: server-1, for_s: 0.05}
  - {at_s: 0.7, do: kill, node: server-2, for_s: 0.05}
  - {at_s: 0.8, do: kill, node: server-3, for_s: 0.05}
