# O8208: the turns of 10,000 sites do not fit into one request to etcd

**Status:** open

**Found by** a model that read the code against etcd, libcurl and the C library, and then played what it found.

**How it showed.** With etcd 3.4's default limit of 1.5 MiB, and each site's turn naming unheard servers out of 240 as after a blackout, the turns of 6,800 sites were stored and those of 6,900 were refused. That is 229 bytes a site. Without unheard servers and with counts of one digit, a site takes 148 bytes, and 10,000 take 1.48 MB, just under the limit.

**Cause.** All sites' turns are one value, so that one swap can change many.

**Not mended.** No fix was built. A key for each range of sites would change a stored format, and every writer that relies on one swap. Compressing a large value would be simpler, but needs a new library. Raising etcd's `max-request-bytes` should avoid it, and was not tried.

Another model met it while it tried the manual's bounds, without etcd. With 10,000 sites on shared storage and 2,000 servers, the turns have 1,625,616 bytes with no fault. By arithmetic, a blackout of so many servers may exceed the limit from about 2,000 sites on. `configure` and `apply` cannot refuse such a pool, since they cannot ask etcd for its limit.

**Tests.** `membership.Etcd.TheTurnsOfTheLargestPoolFitAfterABlackout` and `membership.TurnBook.ThatOfTheLargestPoolFitsOneRequestToEtcd`, which are marked.
