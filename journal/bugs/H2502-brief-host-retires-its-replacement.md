# H2502: a host that ran only briefly retires its replacement

**Status:** mended

**Found by** a model that recorded real processes for 0.7.1, in one random run. That run was not repeated.

**How it showed.** A server's second host ran for 0.16 s of air time, and later for 0.05 s. A third host replaced it, and ran for 0.18 s. The second host then came back, and ran on. When the third came back, it handed over and exited with 4. No block was lost.

**Cause.** A folder could serve before the store had entered it, so [H1420](H1420-unentered-host-retires-its-replacement.md)'s fix ordered folders by the time at which each first ran. A server kept that time only once it had served for a second. A folder that had neither kept it nor reached the store took the time of its next start, and so seemed the newer.

**Fix.** A new folder serves only once the store has entered it. So every host that has served, however briefly, is known to the store, is retired by its replacement, and retires nobody. The times are deleted.

**What no pool can tell.** In history A a host starts, reaches neither the store nor a peer, is replaced, and later gets the address back. In B a third host is installed at that later moment. The two folders have only a random id, and every node receives the same. In B the host must take the place, so it does in A. It has held no block for an ACK, its predecessor hands over and exits with 4, and the host that has the address serves.

**Tried.** A time that is kept earlier may be wrong, and could retire a true replacement.

**Test.** `TurnsTest.AHostThatHasServedHoweverBrieflyRetiresNobody`, and `faults.host_that_never_reached_the_store_returns_as_a_new_one`. The marked test asked for another answer in A than in B, and they replace it.
