# Every server in turn is drained, stopped and started again, under twice the default load.
duration_s: 1.3
time_scale: auto
sites: 12
pool:
  servers: 6
  cores_per_server: 4
traffic:
  uplink_load: 0.06
events:
  - {at_s: 0.1, do: drain, node: server-0, for_s: 0.15}
  - {at_s: 0.3, do: drain, node: server-1, for_s: 0.15}
  - {at_s: 0.5, do: drain, node: server-2, for_s: 0.15}
  - {at_s: 0.7, do: drain, node: server-3, for_s: 0.15}
  - {at_s: 0.9, do: drain, node: server-4, for_s: 0.15}
  - {at_s: 1.1, do: drain, node: server-5, for_s: 0.15}
