# Whole PDUs at 15 kHz go through the real encoder, mapper and transforms, with a crash and a link that reorders.
# expect: promises.one_outcome and promises.in_order and promises.downlink
# expect: downlink.slots_with_data >= 200
# expect: downlink.blank <= 4
duration_s: 0.1
sites: 2
carriers_per_site: 2
carrier: {prbs: 52, scs_khz: 15, dl_layers: 4, users: 6}
radio: {samples: time}
traffic: {downlink_load: 0.4, whole_pdsch_share: 0.7}
pool: {servers: 3, cores_per_server: 2}
fronthaul: {mtu: 1500}
simulation: {phy: real}
events:
  - {at_s: 0.01, do: impair, duplicate: 0.05, jitter_us: 20}
  - {at_s: 0.05, do: kill, node: server-0}
