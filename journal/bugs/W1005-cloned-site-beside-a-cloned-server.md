# W1005: a block comes after a settled end beside two clones

**Status:** open

**Found by** the search, at `ledger` seed 81096109.

**How it showed.** One of two servers runs on two hosts, and a site is replaced from a copy of its state that is 49 ms old. A block then comes as recovered after its user's settled end. None is lost. Of 24 seeds of that schedule, one shows it on 7af65888, and none on 68cbbff3.

**Cause.** It was not traced. It may be [W415](W415-replaced-nodes-that-cannot-learn-it.md), or come from a fix between those commits, such as [W821](W821-released-user-ends-as-an-orphan.md)'s.

**Fix.** None was tried, for lack of time.

**Test.** `ranpool simulate tests/search/open/cloned-site-beside-a-cloned-server.yaml` shows it. It has no mark, since it rests on one seed's timing.
