# Fifty crashes in real time, each of the server with the most code blocks in flight. Needs about 24 cores.
duration_s: 25.5
sites: 12
pool: {servers: 4, cores_per_server: 3}
traffic: {uplink_load: 0.13, site_skew: 0, burst_slots: 2, snr_db: [15, 28]}
events:
  - {at_s: 0.500137, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 1.000274, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 1.500411, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 2.000048, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 2.500185, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 3.000322, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 3.500459, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 4.000096, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 4.500233, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 5.000370, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 5.500007, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 6.000144, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 6.500281, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 7.000418, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 7.500055, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 8.000192, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 8.500329, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 9.000466, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 9.500103, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 10.000240, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 10.500377, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 11.000014, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 11.500151, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 12.000288, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 12.500425, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 13.000062, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 13.500199, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 14.000336, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 14.500473, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 15.000110, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 15.500247, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 16.000384, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 16.500021, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 17.000158, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 17.500295, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 18.000432, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 18.500069, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 19.000206, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 19.500343, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 20.000480, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 20.500117, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 21.000254, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 21.500391, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 22.000028, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 22.500165, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 23.000302, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 23.500439, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 24.000076, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 24.500213, do: kill, node: busiest, for_s: 0.1}
  - {at_s: 25.000350, do: kill, node: busiest, for_s: 0.1}
