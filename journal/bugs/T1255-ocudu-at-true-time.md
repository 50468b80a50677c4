# T1255: an OCUDU gNB has held only in stretched time, and ignores the budget

**Status:** open: the overload is mended, and true time holds if the gNB encodes, but not yet if the pool encodes wide cells

**Found by** a model that ran an OCUDU gNB and srsUE on the pool, on a busy host.

**How it showed.** At true time the phone's link failed, and three full cells had most of their PDUs unserved. In overload the gNB dropped phones.

**Cause.** OCUDU's real-time workers pre-empted the client, whose site did all the work on the samples. Its scheduler did not hear the pool's budget, and went on granting.

**Fix.** The client has a priority, and the DU's workers compress. The connector narrows the grants, and encodes what is overdue. [The journal](../gnb-at-true-time.md) has the runs.

**What is left.** With the pool encoding three full cells, the client's two nodes are 70 to 80% busy, and the host's stalls leave 1 to 8% of the PDUs unserved.

**Test.** `du.Ration.*` plays the narrowing against a model of the pool. None is marked for the rest, since the tests do not build OCUDU.
