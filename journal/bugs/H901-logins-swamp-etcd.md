# H901: after a stall of etcd, the nodes' logins keep it down

**Status:** fixed

**Found by** a model that tested the map's stores of 0.7.0.

**How it showed.** etcd had one core and 104 nodes. After a stall of 8 s it stayed at 100%, and no node followed the map.

**Cause.** Any time-out cost a node its token, which was the fix of [H83](H83-etcd-token-is-kept.md). All then logged in, once for each key. A login was given up after 3 s and sent again, while etcd still worked on the first.

**Fix.** A time-out costs the token only if the same member answers a read that has none. A process logs in once for all of its keys. Once every member has been late with a login, the next is waited for up to 60 s, so each node has one in the queue.

**Test.** `membership.SecureEtcd.AStallCostsNoLogin`, `AProcessLogsInOnceForAllOfItsKeys` and `membership.Etcd.ALoginThatIsLateIsWaitedForAndNotSentAgainAndAgain`. The first case now has all 104 nodes following within 5 s. With every token revoked and etcd restarted, that took 23 s, on a loaded host.

**Cost.** A member that hangs in a patient login holds its node up for 60 s.

**Rejected on paper.** A random back-off must be as long as all nodes' logins take, about half a minute for 300. A small pool would then wait that long after every outage.
