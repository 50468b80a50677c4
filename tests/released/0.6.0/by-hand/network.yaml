epoch_ns: 1799412508248307069
time_scale: 25
bundle: true
office_through_switch: false
switch_uplink: []
switch_downlink: []
nodes:
  server-0: 127.0.0.1:23400
  server-1: 127.0.0.1:23401
  server-2: 127.0.0.1:23402
  site-0: 127.0.0.1:23403
  site-1: 127.0.0.1:23404
  upper-0: 127.0.0.1:23405
spares:
  - server-3
