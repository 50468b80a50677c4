# Half of Kestrel's busy hour on its one link, for `ranpool simulate`: 480 carriers that send equalised layers, through a
# crash. The downlink fills the link first. All 960 need two such links:
#   --set sites=240 --set fronthaul.gbps=200 --set pool.servers=30 --set pool.uppers=12
duration_s: 0.2
sites: 120
carrier: {tdd: DDDSU, antennas: 4}
radio: {combining: radio}
traffic: {uplink_load: 0.05, downlink_load: 0.24, site_skew: 0.4, snr_db: [-1, 22]}
pool: {servers: 15, cores_per_server: 4, uppers: 6, port_gbps: 400}
fronthaul: {gbps: 100, site_gbps: 50, transport: dpdk}
events:
  - {at_s: 0.0528, do: kill, node: busiest}
