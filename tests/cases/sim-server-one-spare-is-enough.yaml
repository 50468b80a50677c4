# One of eleven large servers dies. Ten hold this load, yet in 0.1.0 21% is refused with the cores 5% busy.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.refused_prb_share <= 0.002
seed: 77012
duration_s: 0.15
sites: 210
carriers_per_site: 3
carrier: {tdd: DDDSU}
pool: {servers: 11, cores_per_server: 32, uppers: 4}
fronthaul: {gbps: 400, distance_km: 20}
traffic: {uplink_load: 0.0295, downlink_load: 0.1293}
events:
  - {at_s: 0.02, do: kill, node: busiest}
