# O18: every server keeps an outbox for every site, and the largest simulation takes 18.5 GB

**Status:** mended

**Found by** a model that timed `kestrel-x10` on 0.4.0, where 0.3.0 took 8.7 GB.

**How it showed.** Simulating four times Kestrel (960 sites, 160 servers) for 0.01 s took 3.41 GB. Of that, 0.7 GB were 157,000 outboxes to sites: one for each server and site. That grows with the square of the network.

**Cause.** `Recovery::on_census` looked the site up with `Sites::find`, which adds it. Upper nodes ask every server about every site at their start.

**Fix.** It uses `Sites::known`, which adds none. The same run takes 2.76 GB.

**Test.** `faults.further_servers_take_little_memory_for_each_site`: 1.4 kB for each server and site, against 5.7.

**Cost.** None.

**Tried.** heaptrack shows 9.8 GB of reserved memory where 1.3 are resident, so resident pages were counted by the code that allocated them. The rest of the growth since 0.3.0 goes with the shards, which [H8](H8-idle-pool-starves-sites.md) doubled.
Each has an outbox to each upper node and back (0.36 GB of that run), and a dozen tables by site (0.6 GB). They are on the slot path, which may not allocate, so they stay.
