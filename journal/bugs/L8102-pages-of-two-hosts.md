# L8102: two hosts of one server pass for one witness

**Status:** mended

**Found by** a model that reviewed 0.8.0, by reading.

**How it showed.** In a unit test, one host answered the first page of [an inquiry](../inquiry.md), and the host that the roll names answered the second. A backup then served with no proof and no page.

**Cause.** The inquiry took the boot of a server's last page for all of its pages.

**Fix.** A server whose pages came from two boots is no witness. What each page says against the ledger still counts.

**Test.** `upper.Backup.IsNotProvenByAServerWhosePagesCameFromTwoHosts`.

**Cost.** None. A server that restarts between two pages was no witness before either.

**Rejected.** The census asks again from the first page. Here two hosts that take turns would then keep the node from both serving and paging.
