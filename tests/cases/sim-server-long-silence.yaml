# An idle pool with a long silence and a short deadline. With the default silence every slot is on time.
# or refused: silence_us
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
duration_s: 0.25
sites: 6
carriers_per_site: 1
harq: {deadline_us: 900}
pool: {servers: 3, cores_per_server: 2, silence_us: 2000}
decoder: {kind: tunable, us_per_block: 5}
traffic: {downlink_load: 0}
simulation: {phy: modelled}
