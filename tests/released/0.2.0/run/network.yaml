epoch_ns: 0
time_scale: 25
bundle: true
office_through_switch: false
switch_uplink: [127.0.0.1:34162]
switch_downlink: [127.0.0.1:49211]
nodes:
  server-0: 127.0.0.1:41361
  server-1: 127.0.0.1:52318
  server-2: 127.0.0.1:51452
  site-0: 127.0.0.1:37441
  site-1: 127.0.0.1:37441
  upper-0: 127.0.0.1:53372
