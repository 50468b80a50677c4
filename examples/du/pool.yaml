# One DU with one FDD cell of 10 MHz at 15 kHz, on three small servers.
sites: 1
carriers_per_site: 1
carrier: {prbs: 52, scs_khz: 15, block_check: crc, users: 128}
harq: {deadline_us: 3000}
downlink: {lead_slots: 6, advance_us: 1000}
pool: {servers: 3, cores_per_server: 1, uppers: 1, dus: true}
