# O4: idle clients block `/metrics`

**Status:** open

**Found by** a model that tested the wire of 0.3.0.

**How it showed.** With 48 idle connections each scrape took 2.5 s, where the pool's own `prometheus.yml` allows 1. Eight clients that sent a body slowly blocked it without limit.

**Cause.** `ops/metrics.cpp` has eight blocking threads. An idle client holds one for 500 ms, and a slow one for as long as it likes.

**Fix.** None yet. Suggested: give a connection a thread only once its request is there, with one deadline for all of it.

**Test.** `faults.metrics_beside_idle_clients` and `metrics_beside_slow_clients`.
