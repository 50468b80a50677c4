# H8204: one dead name server of two hides etcd

**Status:** mended

**Found by** a model that read the code against etcd, libcurl and the C library, and then played what it found.

**How it showed.** A restarted upper node served nobody for the 60 s that it was watched, and `pool status` exited with 3. `getent` took 5 s for the name.

**Cause.** libcurl had 1 s to connect, which included the look-up, and each failure threw the look-up away.

**Fix.** A name is looked up on a thread of its own, and libcurl is handed the address. The process keeps the last good one, and asks again after a failure or a minute without waiting for the answer. Only its first look-up of a name is waited for, up to 12 s. The same case now served after 5 s.

**Test.** `faults.etcd_is_reached_by_name_and_then_by_its_last_address` fails with 0.8.0.

**Cost.** While every name server is silent, a process's first read of etcd fails after 12 s, and no longer after 1 s. The address is not saved across starts.

**Not chosen.** A longer limit for connecting would make every dead member cost that much. It would also lose etcd while all name servers are down.
