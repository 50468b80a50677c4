# With TDD a block is refused in few slots. On swamped servers it must still count as starved in time.
seed: 19
duration_s: 0.11
sites: 2
carriers_per_site: 1
carrier: {prbs: 51, users: 16, antennas: 2, tdd: DDDSUUDDDD}
harq: {deadline_us: 2000}
pool: {servers: 7, cores_per_server: 1, domains: hosts}
decoder: {kind: tunable, us_per_block: 100}
fronthaul: {mtu: 4000}
spool: {mb: off}
traffic: {uplink_load: 0.2, downlink_load: 0.02, small_share: 0.05, user_stay_s: forever}
simulation: {phy: modelled, slowdown: 2}
events:
  - {at_s: 0.001, do: fade, sites: 0, db: 1, for_s: 0.001}
  - {at_s: 0.07, do: surge, sites: 0-1, uplink_load: 0.5, downlink_load: 0.5}
