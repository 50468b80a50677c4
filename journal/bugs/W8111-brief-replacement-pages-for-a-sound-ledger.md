# W8111: a brief replacement of a site pages that a sound ledger has gone back

**Status:** open

**Found by** `ranpool search --kinds ledger`, in 3 of 30,000 schedules: seeds 812000624, 812027128 and 812029795. 0.8.0 does the same on each.

**How it showed.** A site's address goes to a new host, and back to the old one 3 to 4 ms later. About then its upper node crashes, or the site moves to another. `RanpoolLedgerBehind` then fires, although nothing was restored or lost.

**Cause.** `Places::claim` gets a mark for a generation above the ledger's highest, and takes that for proof of a backup. How the site came by that generation was not traced.

**What was tried.** A wrong guess was that `SiteLink::answer` sends a `base` which `give_up_present` has raised and the application has not synced. With a wait for that sync, all three schedules still failed.

**Test.** `search.Search.ASiteThatIsReplacedForAMomentLeavesItsLedgerSound`, which is marked. It showed on 12 of 12 seeds.
