# Each decision once, and fewer words

**Problem.** A model that reviewed 0.7.1 found the protocol hard to see. Four files decided whether enough servers can vouch. Seven had their own time of silence. A run's state lay in flags. Fifteen terms covered three ideas, and three unrelated classes were called `Ledger`.

## What was done

| Before | Now |
| --- | --- |
| The alarm, the census and the inquiry each counted failure domains | `upper/runs/witnesses` alone does, and answers named questions |
| Times of silence in seven files | `protocol::Silence`, in `protocol/timing.h` |
| A site's run had a phase and three flags | `site::Run::State`, with one table of seven steps. Being replaced stays apart, since it outlasts runs |
| A ledger's run had two flags, set in eight places | `upper::Run::State`, changed by `Run::on`. Its values are the two stored bytes, so nothing is migrated |
| The link tested presence, seal, phase and warrant in several places | `SiteLink::standing`. It is worked out and not kept, so that it cannot differ from the ledger |
| Each switch named each message three times | `protocol/readers.h` picks a lambda by its parameter's type |
| The shard read custody's messages | `server/custody_desk`. The shard still reads a `Copy`, which is also a slot's result |
| 31 parts in one folder | `upper/ledger`, `runs`, `failover` and `downlink`. The released headers stay where they were |

## The words

Older files of this journal have the old ones.

| Idea | Kept | Gone |
| --- | --- | --- |
| A start | A node's **boot**, and a site's **run**. A boot's *life* is the number that ranks it | incarnation (`PresentBoots`), start (`RankedBoot`), reader (`boot_in_tenure`) |
| Who has a site | The ledger's **turn**, and an upper node's **tenure** | term (a tenure's number), holder (`StoredTenure`), seat (`OwnSite`) |
| Who may acknowledge | The site's **warrant**, and the server's **lease** | permit (`LeaseGrant`), renewal (`LeaseRenewal`) |

A *holder* is now only a server that has a block. The checker's `Ledger` is `CarrierBlocks`, and that of the cores is `PromisedWork`. The store's key `term`, the metrics and the tests' names are unchanged. `Members::Term` is another thing, a node's time in the map, and keeps its name.

Life could not go. A boot is random and a life rises, and both are on the wire and on disks.

## That nothing changed

Drawn schedules were simulated with the program before and after each step. The witness's output was compared for `ledger` schedules, and for the others the report, the counters and every byte of the history. All were equal: 390 for the first step, and 160 for the renames and the last merges.

## What failed

The aim was to take 800 lines out of `src/`. The work took out 23.

- **Wrong guess: that the switches were long.** Readers saved 59 lines after their own header and the desk. The enums and the judge then added 90, since they name what was implied. One way to send a lone message or a list, and the merged answers, saved 86. The longer names cost 32.
- A count of all names in `src/` found no function, constant or member of the three nodes that is unused. A search for five equal lines in a row, with variables blanked, found none in the nodes, the protocol or the daemon.
- **The inquiry is not a question of the census,** which the review put at 150 lines. A census is answered only for the upper node that the server follows, and raises the warrant. An inquiry must be answered for a boot that may be refused, and must change nothing. One message for both would need a flag at each of those steps. They now share the server's pages and the judge.
- Messages list their members twice, in about 130 lines of `fields()`. Reflection could drop those, but stored formats would then follow the order of members in silence.
