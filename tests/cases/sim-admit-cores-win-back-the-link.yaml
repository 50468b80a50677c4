# For 10 ms all packets are held up, as by a stalled switch, and the link is taken to be slow. That shortens the cores'
# window. If only the link's own refusals win its rate back, 45% or more is refused, and the p99 is over 120 ms.
# seeds: 1 to 3
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.refused_prb_share <= 0.38
# expect: uplink.delivery_us.p99 <= 100000
duration_s: 0.5
sites: 11
carrier: {tdd: DDDSU, antennas: 4}
traffic: {uplink_load: 0.05, downlink_load: 0.24, site_skew: 0.4, snr_db: [-1, 22]}
pool: {servers: 4, cores_per_server: 2, uppers: 3, port_gbps: 400}
fronthaul: {gbps: 200, site_gbps: 50, buffer_kb: 16384, transport: dpdk}
simulation: {phy: modelled, slowdown: 2}
events:
  - {at_s: 0.05, do: impair, jitter_us: 2000, for_s: 0.01}
