# H8312: the turns of the largest pools outgrow one request to etcd

**Status:** open

**Found by** a model that compared 0.8.0 with etcd's documentation. It has not been run against etcd.

**How it shows.** With 10,000 sites on shared storage and 2,000 servers, the book of turns has 1,625,616 bytes, and etcd takes 1,572,864 by default. No upper node could then take a turn. A page can add over 600 bytes for each site, so by arithmetic a blackout may do the same from about 2,000 sites on.

**Cause.** All turns, folders and starts are one value, so that one swap changes them together.

**What was weighed.** None of these was built.

| Option | Why not |
| --- | --- |
| `configure` and `apply` refuse such a pool | They cannot ask etcd for its limit, which an operator can raise, and the file store has none |
| Shorter names, or compression | It changes a stored format that operators copy by hand, and only moves the limit |
| A key for each site | It is the real fix. It needs swaps over several keys in both stores, and a migration |

Meanwhile, the manual says when to raise `max-request-bytes`.

**Test.** `membership.TurnBook.ThatOfTheLargestPoolFitsOneRequestToEtcd`, which is marked.
