# A made-up network of five unequal sites, described by a table with one row for each carrier.
duration_s: 2
cells: inventory.csv
cells_ignore: [band]
carrier: {tdd: DDDSU}
pool: {servers: 3, cores_per_server: 2}
