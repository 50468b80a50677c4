# capacity.yaml as cells are in the field: four antennas, a fading channel with offsets, a TDD band, and mostly small
# QPSK blocks. The link carries every antenna. `ranpool capacity` searches from here. Needs a machine with 32 cores.
duration_s: 30
sites: 16
carrier: {antennas: 4, tdd: DDDSU}
channel: {model: tdla30, doppler_hz: 10, offset_hz: 200, delay_ns: 300}
traffic: {small_share: 0.5, snr_db: [-7, 4]}
pool: {servers: 4, cores_per_server: 3, uppers: 3}
fronthaul: {gbps: 100}
