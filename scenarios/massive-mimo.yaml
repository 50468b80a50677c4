# A mid-band cell of 32 antennas, with four phones on the same PRBs in each direction. Its site equalises, since the
# antennas' samples would not fit the link. A server is killed on the way.
duration_s: 0.8
time_scale: auto
sites: 1
carriers_per_site: 1
carrier: {prbs: 106, antennas: 32, ul_layers: 8, dl_layers: 16, tdd: DDDSU}
radio: {combining: radio}
channel: {model: tdla30, doppler_hz: 10}
# The array gains 15 dB, so these phones are far away.
traffic: {uplink_load: 0.06, downlink_load: 0.15, snr_db: [-5, 15]}
pool: {servers: 3, cores_per_server: 4}
events:
  - {at_s: 0.401, do: kill, node: busiest, for_s: 0.1}
