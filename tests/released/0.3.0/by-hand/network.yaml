epoch_ns: 1799223292000000000
time_scale: 25
bundle: true
office_through_switch: false
switch_uplink: []
switch_downlink: []
nodes:
  server-0: 127.0.0.1:23400
  server-1: 127.0.0.1:23401
  server-2: 127.0.0.1:23402
  server-3: 127.0.0.1:23403
  site-0: 127.0.0.1:23404
  site-1: 127.0.0.1:23405
  upper-0: 127.0.0.1:23406
spares:
  - server-4
  - server-5
