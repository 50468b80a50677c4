# Ten times Kestrel, for `ranpool simulate`.
duration_s: 0.1
sites: 2400
pool: {servers: 400}
fronthaul: {gbps: 1000, buffer_kb: 10240}
