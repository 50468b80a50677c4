# T1201: a small pool refuses attempts at a crash, though it has room

**Status:** mended

**Found by** a model that read what [T11](T11-refusals-after-a-crash.md) had left. All figures are simulated.

**How it showed.** Three sites carry 0.15 Gbit/s of data on a link of 5. When an owner dies, up to ten attempts are refused for the link, on about half of the seeds. Two-core servers also refuse for `cores` until their sites have a new pair, and more so on a slower link.
In a run of 0.3 s that is over the 0.1% which `size` allows. For T215's six sites it asked for 28 Gbit/s, where its estimate was 1.2.

**Cause.** For about 2 ms a standby cannot tell a dead owner from one that only it does not hear. It must leave that owner's share of the link alone.

**Fix.** A block is sent once, whichever server grants it. So if a whole plan fits its site's own share, and no backlog waits behind it, the owner sets its bytes aside and lends them to nobody. Either server may then grant it without asking for the link. Both see the same plan, so they need not hear each other.
The part of the share that [T11](T11-refusals-after-a-crash.md) gave the standby is gone.

**Test.** `cases.sim-server-crash-in-tiny-pool-on-a-thin-link`. None of 40 seeds has a refusal for the link. `sim-server-pair-cut-in-surge` still holds.

**Cost.** If such a plan is refused for the cores, its bytes go unused in that slot. A site that asks for more than its share may still be refused for those 2 ms.

**Tried.** Spending the whole share at once was [T5](T5-pair-cut-overgrants.md), which made admitted slots late. T11 tried larger reserves, which raised other refusals.

**The refusals for `cores`.** `faults.size_with_racks_and_a_kill_in_a_longer_run` had passed narrowly, with 105 servers just under 0.1%. It then failed with 0.11%. The change that tipped it was not traced.
A server grants no more than its partner could take over, and it kept to that limit even while it took over from that partner. It now keeps no such margin for a lost one.
In a like run with 105 servers, the refused PRBs fell from 0.128% to 0.075%, and `size` answers with 20 servers. Most of the rest come as the sites start on their new pairs.
The cost is that a partner that is wrongly suspected has no such margin either, for eight slots at most. That matters only if the other server then crashes.
