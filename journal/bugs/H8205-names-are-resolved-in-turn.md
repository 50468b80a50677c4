# H8205: with one dead name server, a start takes 15 s for each name

**Status:** mended

**Found by** a model that read the code against etcd, libcurl and the C library, and then played what it found.

**How it showed.** With 6 names, a site was off the air for 91 s.

**Cause.** The address book resolved each entry as it parsed it. A program on the library read the book three times, twice only for the epoch.

**Fix.** Each distinct name is looked up once, 300 at a time, and so are those that a running node asks for again. The epoch and the time scale are read with no look-up. An answer that took over 1 s is used again for 10 s, since commands and DUs still read the book twice. The same site now served 6 s after its start.

**Test.** `faults.start_asks_for_each_name_once_and_for_all_at_once` fails with 0.8.0.

**Cost.** A start has up to 300 threads and sockets for as long as the name server takes.

**Not chosen.** Starting before the names have come. Which servers share a host is part of the fingerprint, so such a node would often have to start again.
