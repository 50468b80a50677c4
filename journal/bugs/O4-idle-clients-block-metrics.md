# O4: idle clients block `/metrics`

**Status:** mended

**Found by** a model that tested the wire of 0.3.0.

**How it showed.** With 48 idle connections each scrape took 2.5 s, where the pool's own `prometheus.yml` allows 1. Eight clients that sent a body slowly blocked it without limit.

**Cause.** `ops/metrics.cpp` has eight blocking threads. An idle client holds one for 500 ms, and a slow one for as long as it likes.

**Fix.** `ops/page_server`, on Boost.Beast, takes the place of CivetWeb. One thread serves all clients without blocking. A client has 10 s, and beyond 128 the oldest is closed.

**Test.** `faults.metrics_beside_idle_clients` and `metrics_beside_slow_clients`.

**Cost.** Answers are not compressed, and each scrape is a new connection.
