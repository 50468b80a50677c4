# Warrants: no ACK that the ledger does not answer for

**Problem.** The ledger settles a run once witnesses hold nothing of it. That is a statement about the past, and 0.7.0 treated it as one about the future. A removed, replaced or rolled-back site could go on getting ACKs. Testers showed that in five scripts, with up to 1,180 blocks lost in silence ([L400](bugs/L400-replaced-site-is-served-in-silence.md), [L402](bugs/L402-site-added-again-serves-ended-users.md), [W403](bugs/W403-removed-site-is-served.md)).
A crashed site's next run must still serve while its upper node is away, so servers cannot just ask for a run that they know.

| Option | Verdict |
| --- | --- |
| Unsettle a run when a new copy of it comes | A trial made seeds 41017024 and 91206741 page. But the block still comes after its end, and none may come at all. Kept as a second line |
| Servers check the map: removed sites and retired folders | A trial took one schedule's late blocks from 296 to 0. It misses a site that is added again, a clone with the same folder, and a server whose map is old. Kept for removed sites |
| Servers refuse generations below the ledger's base | On paper. It needs no byte in a plan, but a clone's users carry on in their generations |
| A lease from the upper node or the store | It stops every cell when both are away. [Added later](leases.md) |
| **A number that the ledger gives, and a site keeps through crashes** | Built |

**The rules.**

- A run that waits for the ledger gets a higher warrant with its `Recorded`, once the store has it. A run that follows a crash inherits its memory's.
- The ledger withdraws the warrant when its run is sealed, removed or accepted, loses a user against its will, or is displaced by a run without it. A site that is told so begins a new run, and so learns of its users before it serves.
- A census carries the warrant. So each witness refuses the old one from its answer on, and an ACK needs two domains, of which one is a witness.
- Both holders judge. A spare holder has seen no plan, so its receipt names the least warrant, and the sender compares.
- A server forgets at a restart. So no census begins before the store has the withdrawal, and a server serves no site until it has read the store or been told.

`tests/model/streams.pml` has these under `-DWARRANT`, and fails without any of the last three's parts. What they cannot cover is in [What no pool can tell](what-no-pool-can-tell.md).

**Wrong guess.** That fencing alone makes a settled end final. The witness's new check failed 10 of the first 653 schedules, all with a clone ([W410](bugs/W410-block-after-a-settled-end.md)).

**Stored formats.** The ledger's head and runs, the site's memory and the store's turns each gain a field where 0.7.0 left zeros or nothing. Zero is a pool's first warrant, so nothing is converted. `custody.Release070.*` opens a ledger and a memory that a035330f wrote.

## What it costs

- A server that starts while both the store and a site's upper node are away does not serve that site.
- A site that has drained, rebooted or stopped cleanly needs the store, as well as its upper node. So do the ends of its orphans.
- A plan with blocks has one more message of 10 bytes and its header, once its site has rebooted or drained.
- A seal and a removal each take a turn in the store. Each server reads the turns at its start and after each change of the map, and is told each site's warrant once in each boot.

No time was measured.

## The search

The witness's five excuses are gone. It judges pages site by site, and fails an acknowledged block that comes after a settled end. A quarter of the `ledger` schedules begin with an operator's story: `accept`, a needless `adopt`, a forced removal of a site or a server that runs on, or a dead site that is added again.

On 0ad7ff40, none of 20,000 `ledger` schedules from seed 79000000 failed (simulated). They delivered 5,018,074 blocks. They lost 129,431 with a page, by destroying copies and restoring applications on purpose, and none without.
Of 18,922 more from 79100000, on a slightly later commit, none had a silent loss, and two failed as [W415](bugs/W415-replaced-nodes-that-cannot-learn-it.md). Six with shared storage and a restore got stuck, and their cut-down schedules pass on 041640ec.

Five old seeds of the other kinds still fail: 32006196, 32019396, 34021446, 71007995 and 85014387. The search plants a bug in each, which takes the third copy away, and two crashes then outrun repair. With `--set planted_bug=none` all five pass, so they show nothing of the product.
