epoch_ns: 0
time_scale: 25
bundle: true
office_through_switch: false
switch_uplink: [127.0.0.1:51456]
switch_downlink: [127.0.0.1:56423]
nodes:
  server-0: 127.0.0.1:51072
  server-1: 127.0.0.1:43102
  server-2: 127.0.0.1:54120
  site-0: 127.0.0.1:57288
  site-1: 127.0.0.1:57288
  upper-0: 127.0.0.1:58496
