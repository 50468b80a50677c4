# H23: a stop takes 2 s, or 35 s with the name server away

**Status:** open

**Found by** two models, which tested the library's clients and reviewed the code of 0.3.0.

**How it showed.** An idle server took up to 2 s to stop, and 0.07 s with `--no-metrics`. With etcd by name and a silent name server it took 35 s, and held its port meanwhile.

**Cause.** The stop waits for the metrics listener's poll period (`ops/metrics.cpp`). libcurl joins its resolver's thread (`membership/http_client.cpp`), and `etcd_store.cpp` begins another look-up for each endpoint.

**Fix.** None yet. Suggested: wake the listener; do not wait for the resolver, and leave the loop on a stop.

**Test.** `faults.idle_server_stops_at_once` and `server_stops_while_the_name_server_is_silent`.
