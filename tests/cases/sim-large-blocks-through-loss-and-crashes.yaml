# Standard blocks of up to 147 kB, in small packets of which the office loses 1%. A server dies, and then all lose power while the upper node is away.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: drained and uplink.delivered == uplink.acked and counters.spool_restored_blocks > 0
# expect: counters.delivered_bytes > 60_000 * uplink.delivered > 0
duration_s: 0.6
sites: 2
carriers_per_site: 1
carrier: {antennas: 4, ul_layers: 4, dl_layers: 4, users: 2, block_check: crc}
traffic: {uplink_load: 0.3, downlink_load: 0.2, small_share: 0, snr_db: [35, 35]}
pool: {servers: 3, cores_per_server: 16}
fronthaul: {mtu: 1500}
simulation: {phy: modelled}
events:
  - {at_s: 0, do: impair, loss: 0.01, links: pool}
  - {at_s: 0.1, do: kill, node: busiest, for_s: 0.05}
  - {at_s: 0.2, do: kill, node: upper-0, for_s: 0.15}
  - {at_s: 0.3, do: kill, node: servers, for_s: 0.02}
