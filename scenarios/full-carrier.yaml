# One user fills one carrier at the highest MCS: a block of 35 code blocks in every slot.
duration_s: 3
sites: 1
carriers_per_site: 1
carrier: {users: 1}
pool: {servers: 3, cores_per_server: 4}
traffic: {downlink_load: 0, snr_db: [27, 28], small_share: 0}
events:
  - {at_s: 0, do: surge, uplink_load: 1}
