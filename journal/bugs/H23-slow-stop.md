# H23: a stop takes 2 s, or 35 s with the name server away

**Status:** mended

**Found by** two models, which tested the library's clients and reviewed the code of 0.3.0.

**How it showed.** An idle server took up to 2 s to stop, and 0.07 s with `--no-metrics`. With etcd by name and a silent name server it took 35 s, and held its port meanwhile.

**Cause.** The stop waits for the metrics listener's poll period (`ops/metrics.cpp`). libcurl joins its resolver's thread (`membership/http_client.cpp`), and `etcd_store.cpp` begins another look-up for each endpoint.

**Fix.** The metrics server of O4 stops at once. libcurl leaves a look-up behind (`CURLOPT_QUICK_EXIT`), and no request begins after a stop.

**Test.** `faults.idle_server_stops_at_once` and `server_stops_while_the_name_server_is_silent`.

**Cost.** It takes libcurl 7.87 or later.
