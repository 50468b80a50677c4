# Devices send a waveform, and each radio unit runs the real FFT, IFFT and cyclic prefix.
# The transforms cost the rig far more than the subcarriers alone, so the network is smaller.
duration_s: 5
time_scale: auto
sites: 2
carriers_per_site: 1
radio: {samples: time}
pool:
  servers: 3
  cores_per_server: 2
traffic: {uplink_load: 0.1, downlink_load: 0.1}
