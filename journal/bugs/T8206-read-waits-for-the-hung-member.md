# T8206: a hung etcd leader stops the uplink for 2 s beyond the election

**Status:** mended

**Found by** a model that read the code against etcd, libcurl and the C library, and then played what it found.

**How it showed.** The upper node died, and the etcd member in use was the leader and hung. etcd answered again after 0.9 to 1.3 s, and the site had no ACK for 3.1 to 3.2 s.

**Cause.** No member answers the quick read during an election. The patient read then began at the member that hung. This is the rest of H903.

**Fix.** When the member in use fails a quick read, the others are probed side by side, with no login, and the read goes to the first that has a leader. The late member is probed only after 1 s. In three plays of the same case, the site's longest wait for an ACK was 0.2 to 1.3 s, and never outlasted the election.

**Test.** `membership.Etcd.AReadWaitsForNoMemberThatHangsWhileAnotherComesBack` fails with the client of 0.8.0.

**Cost.** A read that fails at its first member opens a connection to each other one.

**Not chosen.** Going round with a doubling limit still waits for the hung member once a round, and ever longer.

**Wrong guesses.** Probing the late member at once connected to it twice, which a test of H903 forbids. Never probing it took 3 s when it was the one that came back.
