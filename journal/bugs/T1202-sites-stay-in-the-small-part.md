# T1202: sites stay in the small part of a pool that has split

**Status:** open

**Found by** a model that read [the journal](../sick-servers.md#a-split). All figures are simulated.

**How it shows.** The other servers do not hear two of 14. In the marked case 0.3 to 0.9% of PRBs are refused for the link, and none without the cut. An earlier scenario refused 2.3%.

**Cause.** Probably a site that one of the two owns takes the other as its standby, and they have only their own share of the link. That was not traced.

**Tried.** Nothing, for lack of time. A server could tell its sites that it reaches few of the others. They must not all move when the pool splits into halves.

**Test.** `cases.sim-server-two-are-cut-off-one-way` is marked.
