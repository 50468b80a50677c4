epoch_ns: 1799561916798940340
new_until_ns: 0
time_scale: 20
bundle: true
office_through_switch: false
switch_uplink: []
switch_downlink: []
nodes:
  server-0: 127.0.0.1:21000
  server-1: 127.0.0.1:21001
  server-2: 127.0.0.1:21002
  site-0: 127.0.0.1:21003
  site-1: 127.0.0.1:21004
  upper-0: 127.0.0.1:21005
