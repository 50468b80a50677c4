# Kestrel's busy hour, for `ranpool simulate`: 960 of busy-hour.yaml's carriers on 120 pool cores. The busiest server
# crashes just after an uplink slot. A slower link leaves less time for decoding, and so needs more cores.
duration_s: 0.2
sites: 240
carrier: {tdd: DDDSU, antennas: 4}
traffic: {uplink_load: 0.05, downlink_load: 0.24, site_skew: 0.4, snr_db: [-1, 22]}
pool: {servers: 30, cores_per_server: 4, uppers: 12, port_gbps: 400}
fronthaul: {gbps: 1200, site_gbps: 50, buffer_kb: 16384, transport: dpdk}
events:
  - {at_s: 0.0528, do: kill, node: busiest}
