epoch_ns: 1799145900828657577
time_scale: 40
bundle: true
office_through_switch: false
switch_uplink: [127.0.0.1:27100]
switch_downlink: [127.0.0.1:27101]
nodes:
  server-0: 127.0.0.1:27102
  server-1: 127.0.0.1:27103
  server-2: 127.0.0.1:27104
  site-0: 127.0.0.1:27105
  site-1: 127.0.0.1:27106
  upper-0: 127.0.0.1:27107
