# W2900: `adopt --empty` says that no empty ledger was refused, right under that refusal

**Status:** mended

**Found by** a model that checked clients' records against the promises. The fix of [L1421](L1421-adopt-after-an-empty-refusal.md) caused it.

**How it showed.** Two upper nodes shared their storage. Site-0's log was gone, and upper-0 was down. Upper-1 tried to take the site, and was refused as empty. `adopt DIR site-0 --empty` printed that refusal, and then said that none had been refused and that the node should be started once. That changed nothing, and the site stayed unserved. Only `adopt DIR upper-1 --empty` worked, and upper-1's log named that command without the flag.

**Cause.** A node that does not hold the site may begin an empty ledger only if it is named, since it may only lack its mount. The command passed such a refusal over, and then spoke as if there were none.

**Fix.** The command names each node whose empty ledger it passes over, and the command that covers it. The node's log names `--empty` too.

To let a site's name cover every node that came empty was rejected. A standby without its mount could then begin a ledger beside the one that the operator meant.

**Test.** `faults.adopt_names_the_heir_whose_empty_ledger_it_passes_over`.

**Cost.** None. The command admits what it did before.
