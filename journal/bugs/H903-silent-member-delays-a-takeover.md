# H903: one silent etcd member delays a takeover by 5.7 s

**Status:** fixed

**Found by** a model that tested the map's stores of 0.7.0.

**How it showed.** An upper node and the first of three members went silent together. etcd took writes all the while.

**Cause.** The map and the turns each had a client, and each waited 3 s for that member.

**Fix.** A process's clients share which member answered last. While reads are quick, a member gets 250 ms for one. If none answers in that time, all get 3 s.

**Test.** `membership.Etcd.AMemberThatHasGoneIsFoundOutOnceForAllKeys`. No test times the 250 ms. The first case's takeover now took 0.09 s beyond its 22 air ms, in one run at `time_scale` 10.

**Cost.** A read that is slow at every member is sent twice.
