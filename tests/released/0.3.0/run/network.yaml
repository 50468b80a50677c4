epoch_ns: 0
time_scale: 25
bundle: true
office_through_switch: false
switch_uplink: [127.0.0.1:45190]
switch_downlink: [127.0.0.1:39766]
nodes:
  server-0: 127.0.0.1:51288
  server-1: 127.0.0.1:59225
  server-2: 127.0.0.1:57898
  site-0: 127.0.0.1:37766
  site-1: 127.0.0.1:37766
  upper-0: 127.0.0.1:33105
