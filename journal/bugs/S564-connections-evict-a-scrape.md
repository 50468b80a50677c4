# S564: one host's connections evict another's scrape

**Status:** mended

**Found by** a model that read 0.7.0 for places that act before a check.

**How it showed.** 128 idle connections closed a health check that had yet to send its request.

**Cause.** The oldest connection made way.

**Fix.** The oldest of the host with the most does.

**Test.** `faults.one_hosts_connections_evict_no_scrape_of_another`.
