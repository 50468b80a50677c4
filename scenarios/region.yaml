# A made-up region of 40 unequal sites, as a planning tool exports it, on the pool that `ranpool size --server-cores 16` finds.
duration_s: 1
cells: region.csv
cells_ignore: [Area, Band]
carrier: {tdd: DDDSU}
pool: {servers: 3, cores_per_server: 16, port_gbps: 200}
fronthaul: {gbps: 110}
