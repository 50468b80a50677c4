# S550: two datagrams with no key stop every node

**Status:** mended

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** While a server's name did not resolve, an envelope with a tag of zeros, sent twice, made each node save a false `shared-hosts.json` and exit.

**Cause.** A datagram that failed its keyed check had its fingerprint recorded where a proven one goes.

**Fix.** It is counted as rejected, and its fingerprint goes only into a rare log line that names no sender. A sealed fingerprint from a life that has ended counts as a replay. A process of several sites needs the word of two, since one site's key can speak to it as a server.

**Test.** `faults.unsealed_fingerprint_stops_no_node`. The last two rules have no test of their own.

**Cost.** A node with another `epoch_ns` raises `RanpoolBadDatagrams`, and no longer `RanpoolSettingsDisagree`.
