# A deployment's own configuration: one site with one carrier of 20 MHz, on three small servers.
sites: 1
carriers_per_site: 1
carrier: {prbs: 51, users: 4}
pool: {servers: 3, cores_per_server: 1}
