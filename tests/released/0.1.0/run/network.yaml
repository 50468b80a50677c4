epoch_ns: 0
time_scale: 40
bundle: true
office_through_switch: false
switch_uplink: [127.0.0.1:39756]
switch_downlink: [127.0.0.1:50676]
nodes:
  server-0: 127.0.0.1:33716
  server-1: 127.0.0.1:55509
  server-2: 127.0.0.1:36608
  site-0: 127.0.0.1:38752
  site-1: 127.0.0.1:38752
  upper-0: 127.0.0.1:58089
