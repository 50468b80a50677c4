# A downlink slot that just fills the longest datagram once ended the upper node (search seed 7200037).
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
seed: 7200037
time_scale: 1
duration_s: 0.15
sites: 11
carriers_per_site: 4
cells: |
  site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util,scs_khz,duplex,ul_layers,dl_layers,block_check
  "site-0",273,2,15,0.003138860776747766,0,30,FDD,2,2,crc
  "site-0",106,16,15,0.0007847151941869415,0,30,FDD,8,6,crc
  "site-0",273,2,15,0.03138860776747766,0,30,TDD,1,3,crc
  "site-0",15,32,15,0.007847151941869414,0,30,TDD,4,16,pool
  "site-1",52,32,15,0.004466173148653852,0,15,FDD,4,6,crc
  "site-1",25,2,15,0.022330865743269257,0,30,TDD,2,2,pool
  "site-2",25,1,15,0.015478524433137,0,30,FDD,1,4,crc
  "site-2",273,1,15,0.015478524433137,0,30,FDD,1,3,pool
  "site-2",52,1,15,0.15478524433137,0,15,TDD,1,1,pool
  "site-2",273,16,15,0.01934815554142125,0,30,TDD,4,6,pool
  "site-3",273,4,15,0.0168435477053253,0,30,TDD,2,1,crc
  "site-3",273,8,15,0.00842177385266265,0,30,TDD,4,16,pool
  "site-3",106,16,15,0.00168435477053253,0,15,FDD,8,8,pool
  "site-3",52,32,15,0.00168435477053253,0,15,FDD,8,6,pool
  "site-4",273,32,15,0.002553004429576975,0,15,FDD,8,8,pool
  "site-4",273,1,15,0.0204240354366158,0,15,FDD,1,1,pool
  "site-4",15,4,15,0.0204240354366158,0,15,FDD,1,4,crc
  "site-4",25,8,15,0.00510600885915395,0,15,FDD,4,6,pool
  "site-5",106,2,15,0.008006759877434802,0,15,FDD,2,3,pool
  "site-5",106,8,15,0.010008449846793502,0,30,TDD,4,6,pool
  "site-5",273,64,15,0.005004224923396751,0,30,TDD,8,8,pool
  "site-5",273,8,15,0.0020016899693587006,0,15,FDD,8,6,pool
  "site-6",273,2,15,0.058652639771104305,0,30,TDD,2,1,pool
  "site-6",273,4,15,0.029326319885552152,0,30,TDD,4,4,pool
  "site-6",15,4,15,0.005865263977110431,0,30,FDD,4,4,pool
  "site-6",273,16,15,0.014663159942776076,0,30,TDD,8,4,pool
  "site-7",52,2,15,0.012135978590298696,0,15,FDD,2,2,crc
  "site-7",106,16,15,0.007584986618936684,0,30,TDD,8,16,pool
  "site-7",273,2,15,0.06067989295149347,0,15,TDD,2,3,crc
  "site-7",52,2,15,0.030339946475746737,0,30,TDD,2,3,pool
  "site-8",15,4,15,0.005893150800530242,0,15,FDD,2,3,pool
  "site-8",52,1,15,0.029465754002651206,0,30,TDD,1,3,pool
  "site-8",15,16,15,0.0007366438500662802,0,30,FDD,8,6,crc
  "site-8",52,4,15,0.029465754002651206,0,15,TDD,2,3,pool
  "site-9",106,16,15,0.009124282926454447,0,30,TDD,4,4,pool
  "site-9",273,16,15,0.0045621414632272235,0,30,TDD,8,8,pool
  "site-9",273,32,15,0.0018248565852908895,0,15,FDD,8,16,pool
  "site-9",106,8,15,0.009124282926454447,0,15,TDD,8,6,pool
  "site-10",273,32,15,0.0013913998494381825,0,15,FDD,8,16,pool
  "site-10",106,64,15,0.0013913998494381825,0,15,FDD,8,8,pool
  "site-10",106,32,15,0.0013913998494381825,0,15,FDD,8,6,pool
  "site-10",25,4,15,0.00556559939775273,0,30,FDD,1,4,crc
carrier:
  prbs: 273
  users: 64
  antennas: 64
  scs_khz: 15
  ul_layers: 8
  dl_layers: 16
  block_check: crc
  tdd: DDDSU
  special_slot: none
  offset_to_carrier: 0
radio:
  combining: radio
  hands_over: slots
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 2600
  plan_lead_slots: 2
  soft_state_ms: 100
  processes: 16
  max_transmissions: unlimited
downlink:
  lead_slots: 3
  advance_us: 50
pool:
  servers: 3
  cores_per_server: 59
  shards: auto
  largest_group: 0.01
  domains: hosts
  uppers: 1
  dus: false
  shared_storage: false
  policy: pooled
  port_gbps: 100
  silence_us: 200
  held_mb: 256
  sharing: true
  soft_state: samples
  ack_after: memory
  placement: load
spool:
  mb: 1024
  after_ms: 20
  bound_ms: 50
history:
  mb: auto
decoder:
  kind: ldpc
  max_iterations: 8
  us_per_block: 0.9375
  spread: 0.3
fronthaul:
  gbps: 599.2
  site_gbps: 25
  buffer_kb: 1024
  distance_km: 15
  mtu: 1280
  transport: udp
  vlan: none
  priority: 0
  pacing: true
  compression: adaptive
  driver: memif
cells_read: {site: "site", prbs: "prbs", antennas: "antennas", fibre_km: "fibre_km", ul_prb_util: "ul_prb_util", dl_prb_util: "dl_prb_util", scs_khz: "scs_khz", duplex: "duplex", ul_layers: "ul_layers", dl_layers: "dl_layers", block_check: "block_check"}
channel:
  model: flat
  doppler_hz: 0
  offset_hz: 0
  delay_ns: 0
disk:
  sync_us: 1000
  mb_per_s: 500
  delay_ms: 0
  errors: 0
traffic:
  uplink_load: 0.005181096679864754
  downlink_load: 0
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  whole_pdsch_share: 0
  burst_slots: 8
  users_per_prb: auto
  snr_db: [5, 28]
  target_bler: 0.1
  user_stay_s: forever
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  mac: rig
  shared_storage: true
  ends: rig
  bundles: true
  core_stalls: false
  slowdown: 1
  sized_for_cores: none
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 0.013179, do: surge, sites: 0-10, uplink_load: 1, downlink_load: 1, for_s: 0.135962}
