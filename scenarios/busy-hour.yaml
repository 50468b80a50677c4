# The reference busy hour, on 12 pool cores: 100 MHz TDD carriers with four antennas and one layer. A quarter of the
# uplink slots' PRBs are in use, and 40% of the downlink slots'. A live run needs scripts/build --dpdk.
duration_s: 3
sites: 12
carrier: {tdd: DDDSU, antennas: 4}
traffic: {uplink_load: 0.05, downlink_load: 0.24, site_skew: 0.4, snr_db: [-1, 22]}
pool: {servers: 4, cores_per_server: 3, uppers: 3, port_gbps: 400}
fronthaul: {gbps: 200, site_gbps: 50, buffer_kb: 16384, transport: dpdk}
