# L2300: an upper node that is given another's log takes its records

**Status:** mended

**Found by** a model that tested the library's clients.

**How it showed.** Two upper nodes shared nothing, and upper-1's first start had upper-0's folder by mistake. Its `Receiver` was restored from upper-0's checkpoint, took all 311 blocks of site-0, and made a checkpoint. Started again, upper-0's `Receiver` got none of them. Nothing warned of it.

**Cause.** The pool asks only for the ledgers of the node's own sites, and an empty one is fit at a first start. `LogWriter` then replayed the whole log, whatever its sites.

**Fix.** `LogWriter::ledger` throws InputError if the log has a turn for some site, and for none of those that it is claimed for. That comes before any note and any call of the `Receiver`. It also covers a shared folder's `site-N` that holds another site's log. To refuse every log with an entry of another node's site would have been wrong: an import puts all the cursors that it is given into one log. The mistaken start still claims the log first, so the rightful node ends with 4 and must be started again.

**Test.** `durable.Durable.RefusesALogThatHasServedOnlyOtherSitesAndLeavesItWhole` fails without the check. In the first case, upper-0 now has 312 of 312 blocks.

**Cost.** One more pass over the ledgers at a start.
