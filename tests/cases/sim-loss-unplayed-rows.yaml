# 800 rows, all before duration_s, of which TDD lets 400 be sent. In 0.1.0 the run says "Held".
# expect: uplink.delivered == 800 or not held
duration_s: 1
sites: 1
carriers_per_site: 1
carrier: {tdd: DDDSU}
pool: {servers: 3, cores_per_server: 2}
traffic: {trace: unplayed-rows.csv, snr_db: [30, 30]}
