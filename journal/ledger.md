# Runs and a ledger

**Problem.** About 280 bugs were mended from 0.3.0 to 0.6.0, and the open ones went from 31 to 23, 28 and 34. Nine still lost acknowledged blocks and nine answered wrongly.
Nearly all had one shape. The upper node inferred that no copy of a block was left, moved a cursor past it, and then freed any copy below that cursor. Each fix added a witness to the inference: [views](views.md), [lineages](lineages.md), progress files, host names, file times. Each witness could be rolled back too.

**Choice.** One invariant in place of the inference: a server frees a copy only when the application has synced an entry that lists it. A copy's name has a random run id, so names never repeat. One that turns up late goes to a call of its own.
The census and the roll are still inferences, but they now decide only when a stream stops waiting and whether to page. A wrong one makes a block late or a page needless. `tests/model/streams.pml` has the rules, and [Guarantees](../docs/guarantees.md#3-order) states them.

## Where the code differs from the model

| The model | The code | Why |
| --- | --- | --- |
| A cursor for each user, named by the run in which it attached | One stream for each place and generation. The first origin takes it, and a rival's blocks all come late | `deliver` then never repeats a (place, number), so no application or checker has to key on runs. The origin only keeps two users' equal bytes apart |
| A splice rides on copies until the ledger has it | Every copy has its origin and one flag | No table of splices, and a restored ledger cannot have lost one. It costs 9 bytes on links inside the office. In a plan it is sent only for kept users |
| A successor repeats its predecessors' marks | Only when the upper node asks, from the run that labels each kept attempt | The site needs no new state. It costs one round of asking, 4 to 8 ms, after a crash |
| A seal lists final marks, and frees the run's other copies | It is sent once the marks are echoed, and frees nothing | A drained run leaves no unlisted copy. Freeing by the seal was built, and deleted: it was the only way to free a copy that no entry lists |
| A roll for each run | One for each site, which moves only while all earlier runs are settled | An unsettled earlier run is either about to settle or already paging |
| Servers are never drained | A server that drains from its roll's start is no harm | See below |
| The site frees third copies as servers do | It frees below a cursor, but only while no other run has used the user's numbers. Otherwise by name, as *strays* | A confirmation for each block would double the upper node's traffic to sites |
| A census tells the servers where to look | They answer with the lowest that they hold of each run and generation | One question serves all of a site's places |

## The ledger's form

An entry is 64 bytes with a dense key, so an application can keep a flat array. Each call writes exactly one: a *span* of one place's numbers. A cursor is not stored. It is the end of the user's last span.
That makes every prefix of the calls a ledger that can be started from, with no rule about which entries go together.

| Option | Verdict |
| --- | --- |
| One entry for each user, with its cursor, ranges and digests | Not built. A spool that returns with 1,000 late blocks of one user would rewrite 1,000 digests each time |
| One span for each user | Not built. With a user a second on each of 256 places, 65,536 entries last four minutes, and an older spool would come back as possible repeats |
| A span runs on through users that leave | Built. A Leave says that the run had no more ACKs, so the rest of the generation is listed too. `Runs.UsersThatComeAndGoDoNotGrowTheLedger` shows no growth over 50 users |
| A paged welcome with each place's generation | Deleted. A rebooted site gets one generation for all places, above any that was used |

## Wrong guesses

- **That an erased entry could stay with the application until its key was used again.** The first test of a full ledger showed otherwise. A user's early spans could come back after a restart without its end, and `deliver` would repeat. Entries were then erased at once, lowest first, behind their floor. Now [none is](growing-ledger.md).
- **That only the site's echo need move a roll.** A site that has lost power echoes nothing, so the documented rolling restart paged for it. Moving the roll by a census was considered. It needs each of the tail's copies shown in two domains between two restarts, which is the closing of views again.
  A drain already proves that: the server has handed all that it held to two others. So the roll follows drains. It does so only if the upper node heard that server within 500 ms of the map's word, or a crash before the drain could hide behind it.
  A map in a file is read five times a second, and a scenario's `drain` event never reaches it. So a server that has drained also tells the upper nodes itself, and its next boot takes its place in the roll.
- **That the application needs no word of a new user.** Orphans may end long after their places' new users start, so `end` no longer says whose downlink a place has. `attached` does, and needs no entry.
- **That the slot path's few new bytes would not show.** `cases.sim-admit-overload-both-ways` fell from 3,842 to 3,796 Mbit/s, under its limit, and the short-deadline case missed a third slot. Both had passed by their seeds: 0.6.0 misses the first limit on seed 2, and the second on 3 of 20 seeds.
  A release's slot now takes six bytes, and the first is at 3,819. The second had a cause of its own, which [T18](bugs/T18-short-deadline-and-thin-ports.md) has.

## What it costs

The slot path has no new round trip and no new disk write. A copy between servers has 11 more bytes, a release 16, a verdict, receipt or confirmation 8, and a plan's header 4.

These are five runs each by turns, at true time, on an otherwise idle 32-vCPU AMD EPYC (family 25) virtual machine, with radios and fibre simulated. The live runs are `capacity.yaml` for 3 s on seed 7102, and all 20 kept the five promises.
The new build also has the general receiver, which alone takes 1 to 2% more instructions up and 4 to 7% down, and the count of blank slots. They were not timed apart.

| us of a pool core for a carrier's slot: median (range) | 0.6.0 | with the ledger |
| --- | --- | --- |
| DPDK, 30 sites | 30.1 (28.9 to 32.4) | 31.4 (30.2 to 31.6) |
| UDP, 12 sites | 57.9 (55.4 to 61.4) | 58.3 (54.9 to 60.2) |
| `bench server --cores 4 --sites-per-core 6` | 17.6 (17.0 to 17.8) | 17.7 (17.5 to 17.9) |

On DPDK 1.3% of PRBs were refused (0.9 to 2.5), against 0.7% (0.3 to 2.8). The fronthaul carries 0.3% more.

The upper node pays most. With the reference application it takes 4,950 instructions for each block delivered, against 3,650, by callgrind over 56,493 simulated blocks of 20 sites. That includes its downlink. No one function has over 3% of it but the hashes and the copy, which were there before.

The protocol has 58 messages in place of 63. `upper/` grew from 2,800 lines to 3,500 and `ru/` from 3,400 to 3,800, while `daemon/` and `server/` lost 900. So the code is no smaller, though nothing in it reads a host name or a file's time.

## The exact rules in 0.7.0

### Order

Each start of a site, and each return from a drain, is a *run* with a random id. A copy of a block is named by its run, its place and its number, so two blocks never have one name, whatever disks were restored.
The application keeps a *ledger* for each site, which lists the copies that it has taken, and saves each entry together with its block. The upper node applies the first rule that fits a copy:

| The copy | What happens |
| --- | --- |
| is in the ledger | Its holders are told to free it |
| has the same user, number and 64-bit check as a block that another run sent | It is that block, sent again after the site's crash. It is only listed |
| is below its user's cursor, or its user has ended | It goes to `Application::recovered` |
| is at the cursor, and its run has marked it | It goes to `deliver` |
| is at the cursor, and its user has lost its site | It goes to `deliver_in_doubt` |
| is anything else | It waits |

So `deliver` is in order and exactly once, and no copy is ever dropped. After crashes and drains alone, every acknowledged block comes by `deliver`.

A stream waits for a missing block until neither the site nor any server can supply it, and then names a *gap*. One silent failure domain is waited for only for 100 ms. Two are waited for until one answers or is removed with `--force`.
A block that turns up afterwards is recovered. It is flagged `in_doubt` unless a mark vouches for it, and `may_repeat` if the ledger cannot tell whether the application has had it. That takes a site's state that was rolled back or cloned, cursors that were imported, or a ledger that was full.
A site's ledger has about one entry for each place and run, and one for each block that came in doubt or late. Beyond 65,536 it forgot a place's lowest numbers, [until the bound went](growing-ledger.md).

### The alarm

A run that drains or stops while it hears its upper node *seals* itself, and then nothing of it can be missing. A run that just ends may have acknowledged blocks after its last report.
To rule out their loss, the ledger keeps a *roll* of the servers that the site may use, each with its present start. A server that has not restarted since, and holds nothing more of that run, is a *witness*. One that has heard nobody for 100 ms is not, since it may have been replaced meanwhile. A drain harms no block, so a drained server does not count.
Each block had holders in two failure domains, so the run is *settled* once every server outside one domain is a witness. The first page comes when a run has been silent or replaced for a second, and two domains have no witness.
