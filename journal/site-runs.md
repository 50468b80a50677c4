# What a site keeps for the ledger

**Problem.** [Runs and a ledger](ledger.md) need three things of a site that outlive a crash at any instruction: the run in which each user attached, the roll, and the run that sent each kept attempt. What 0.6.0 left in `node-state` may hold a block's last copy, so it has to open too.

## The memory

| Option | Why not, or what it costs |
| --- | --- |
| Origins in each MAC's window | `UeWindow` has no spare byte, and the rig's MAC would need the same again |
| Origins and roll in free pages | No change of size. But an old memory that is full could not start |
| A new format, and a migration that copies every attempt | It needs room for both, in a file that may be on a full `/run` |
| **Chosen:** rolls and origins are added at the end, and each page's link says whether its label is the old or the new one | Nothing is converted. It takes 4 kB, 24 bytes a place, and 24 bytes more in each attempt's first page |

The memory now states its own number of pages, so it opens after carriers or antennas have changed. Pages cannot move, so it takes the new layout at the first start that finds it empty. Until then a site with more antennas has less room than `radio.kept_mb` says.
An old label has no number of streams, which follows from its length. A state from 0.6.0 does not state its size, so it is refused if the upgrade and such a change come together.

An origin is three words: the run before, a generation, and the run from that generation on. They are written before the MAC moves on, and the MAC's generation selects one, so the two need no common commit.
A seal is the absence of a saved roll, since both mean that the next run waits. Strays need no flag either. Blocks with no ACK are dropped before the MAC moves on, so whatever is kept of an earlier generation is a stray.

## A block that two runs have sent

Servers combine no attempts of two runs, so a run drops the earlier run's samples when it plans the block again. One label then says whose ACK a kept block has. The cost is the soft state of the blocks that were open at a crash.

At first a give-up freed only its own run's copies, since the later run's state might be from before the earlier one's ACK. If a server passed a block unheard, the site crashed, and the next run gave the block up, that copy came late and in doubt. `sim-loss-given-up-by-a-later-run` had 2 and 3 of them in two simulated plays of about 20,000 blocks.
Warrants and the memory's age now show whether a state is the latest. If it is, the give-up frees the forebears' copies too ([W2401](bugs/W2401-given-up-block-comes-in-doubt.md)).

## FapiMac in the simulator

The rig's `Harq` and the shipped `FapiMac` each keep a window for each user. Making `FapiMac` the only one would change the rig's stored layout, and an ACK and its line in the history would no longer be one commit, which live kills need.
So `simulation.mac: fapi` puts the rig's devices behind `FapiMac` in the simulator only, where a kill falls between turns. The search draws it for 40% of its small networks. The two windows remain.

With it forced on, 1,500 schedules of `faults`, `disasters`, `stale` and `surges` had 4 failures, and each failed with the rig's MAC too. In three, a removed site that had rebooted dismissed users that it had never been given, which is mended. The fourth was late in a surge with a crash, as 0.6.0 was on one of six seeds of that schedule ([T2](bugs/T2-late-in-surges.md)).

## Wrong guesses

- A removed site was to leave service only after its seal was recorded. But no ledger takes a new run of a removed site, so one that restarted would have drained for ever. It has left at once if it has not served and keeps no acknowledged block.
- Servers used to refuse a removed site. Without that, its empty plans kept a draining server waiting, so it now falls silent.
- Decoding a narrowed carrier's blocks by their own width was thought to be enough. The site still never drained, because its open blocks no longer fitted ([H93](bugs/H93-block-wider-than-its-carrier.md)).
- A limit of 256 repeats in a report was thought to hold whatever they were. A Leave now has three times the bytes, and every place is marked after each Vacancy. With 16,384 places a site on a link of 0.3 Gbit/s, the simulated link collapsed, and 5.6% of slots were on time where 0.6.0 had all. Each list now takes at most a quarter of the site's share of the link, and a Leave or an empty user's mark waits four slots for its echo. All are on time again (`sim-upper-syncs-after-many-users-left`). The two changes were not measured apart.

## Tests that changed

| Tests in `tests/custody` | Now |
| --- | --- |
| `Views.*` | `Rolls.*`. Those of vouches, closings by servers, fences and the map's record went with them |
| `ApartFromItsCursors.*` | `RolledBack.*`. A ledger has a checksum, so no test edits a cursor |
| `RemovedWhileItRuns.*` and `Replacement.*`, which expected no ACK | The ACK may come, and its block must be recovered |
| `Silence.RestartsInTurn...`, which expected no alarm | It pages, counts nothing as lost, and `pool accept` clears it. Only drained servers are excused |
| `Kept.*` | In `tests/ru` |

`sim-loss-site-returns-after-rolling-restart` drains through the pool map, as an operator does. A `drain` event orders the server alone, so the upper node takes its restart for a crash, and all 256 of the absent site's users end unsettled. 0.6.0 raised no alarm there.
