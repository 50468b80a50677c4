# What was deleted, and why `src/` is still over its budget

`src/` had 109,563 lines at c7d5c6e6, and was to grow by 5,000 at most, to 114,563. With the deletions below it has 124,022, counted when this page was written. **The budget is missed by 9,459 lines.**

A model searched for 8,000 lines that could go with no feature, stored format or seeded result changed. It found about 170, and moved 90 more to the tests. This page says where it looked, so that the next search can start elsewhere.

## What went in the search

| What | Now | Net lines |
|---|---|---:|
| A virtual function for each of 19 events in every recorder, and two recorders that drop everything | `Recorder::take` over a variant, and one `NoHistory` | -47 |
| Two loops that ask many nodes at once, and three ways to fetch a node's page | `base/parallel.h` and `membership::get_page` | -24 |
| A number's range and default, spelled out at each option | `cli/number_option.h` | -24 |
| The rings of the wire's two ports | `RingPort` | -21 |
| `MetricsServer::Collector`, to which every call was forwarded | Part of `MetricsServer` | -21 |
| The scenario's form for a path, a copy of that for text | One form | -8 |
| Timed actions, in both the simulator and the witness's estate | `Agenda::at` | -6 |
| Includes that nothing used | | about -20 |
| **Moved, not deleted:** the plain constellation mapper and `expand_modulation`, which only tests call | `tests/support/` | -94 |

## Growth since c7d5c6e6

From `git diff -M --numstat c7d5c6e6 -- src`. A file that moved counts under its present folder, with only its changed lines. A rewritten line counts on both sides.

| Folder | Added | Deleted | Net |
|---|---:|---:|---:|
| `nr` | 5,522 | 2,412 | +3,110 |
| `server` | 3,006 | 1,224 | +1,782 |
| `site` | 1,818 | 527 | +1,291 |
| `launch` | 1,478 | 193 | +1,285 |
| `protocol` | 1,627 | 347 | +1,280 |
| `upper` | 2,639 | 1,361 | +1,278 |
| `cli` | 964 | 267 | +697 |
| `api` | 1,019 | 377 | +642 |
| `phy` | 699 | 129 | +570 |
| `config` | 636 | 92 | +544 |
| `sim` | 704 | 217 | +487 |
| `node` | 736 | 253 | +483 |
| `sizing` | 580 | 200 | +380 |
| `spool` | 336 | 44 | +292 |
| `cores` | 337 | 83 | +254 |
| `base` | 195 | 6 | +189 |
| `check` | 389 | 213 | +176 |
| `ops` | 407 | 262 | +145 |
| `live` | 250 | 108 | +142 |
| `membership` | 244 | 148 | +96 |
| `fronthaul` | 241 | 205 | +36 |
| `rig` | 1,510 | 1,498 | +12 |
| `durable` | 22 | 13 | +9 |
| `upgrades` | 15 | 15 | +0 |
| `history` | 57 | 78 | -21 |
| `compression` | 166 | 219 | -53 |
| `daemon` | 124 | 198 | -74 |
| `ru` | 48 | 621 | -573 |
| All | 25,769 | 11,310 | +14,459 |

These commits took out more than they added. The other deletions came with their replacements.

| Commit | What | Added | Deleted |
|---|---|---:|---:|
| af3262ce | One estimator and one equaliser, from the packed bytes ([one-estimator.md](one-estimator.md)) | 2,690 | 2,972 |
| 3dc44a83 | The MAC's `will_resend` is obeyed, and the radio refuses a late slot | 83 | 193 |
| 01329306 | The modelled PHY takes the losses of equalised layers | 25 | 114 |
| 0a1043d3 | Messages are read by their readers' types, and custody has its own desk | 386 | 445 |
| 7376d94b | Hedging at a fixed time again | 11 | 62 |
| ca3c317d | The wide keyed check, once for AVX2 and AVX-512 | 154 | 183 |

## How the search went

It was made at 122,691 lines, of which 17,093 were blank, 10,237 comments and 5,640 includes.

| Search | Found |
|---|---|
| Symbols that the release objects define and none uses (`nm`), and names that occur once | The public API, and about seven functions that only tests call. Three moved. The others are hooks into private state, such as `ModelledDisk::spoil` |
| Fields that are written and never read | None |
| Switches that are off by default | All are documented keys |
| A detector of repeated text | 149 pairs, of which 144 share only a shape, such as lists of declarations. The largest true copy was the wire's two ports |
| Functions with similar tokens | Only small ones |
| Includes whose names a file does not use | About 140. Taking them from headers broke files that lean on them, so most stay |

`launch`, `cli`, `config`, `history`, `ops`, `upgrades`, the ends of `api`, the rig's cell, application, assembly and scenario, and most of `check` and `sim` were read through. **The other folders had only the mechanical searches,** and these cannot find a mechanism that is used but not needed. `nr`, `server`, `upper` and `protocol` grew most, and are where to read next.

## What was weighed and left

| Candidate | Would save | Why it stays |
|---|---|---|
| The rig's MAC beside `FapiMac` | About 150 lines | See below |
| `Attendant` beside `launch` | Not counted | The launcher already starts ordinary `ranpool server --supervised` processes, so they overlap less than it seems. Both depend on live timing |
| Branches for old formats | Little | The migrations are already together in `upgrades` (602 lines), and the branches elsewhere are a few lines each. The formats must still open |
| A CSV library | About 25 lines | That is the splitting of fields. The rest finds titles, units, totals and comments in an operator's sheet, as documented. JSON, YAML, arguments, HTTP, base64 and metrics already use libraries |
| The reference application's ledger beside `DurableApplication` | Not counted | It is a stored format, and the fault tests rest on it |
| One base for the three wrappers of `Application` | About 15 lines | It would change the order of writes that a crash can fall between |
| `CoreKeeper` and its probes | About 530 lines | It has a measured gain ([keeping-cores.md](keeping-cores.md)) |
| Planted bugs | Not counted | They show that the checkers can fail |
| One player of faults for simulated and live runs | Not counted | One acts at an instant, and the other must wait for processes |
| One base for the search's draws | About 17 lines | The base would be as long |

### The rig's MAC

Speed is not what keeps it. The busy hour, simulated for 0.3 s on one thread without faults, took 4.6 s of user time with `simulation.mac: rig` and 4.4 s with `fapi` (one run each, on a busy machine). The two printed the same summary: 28,689 attempts, 26,400 acknowledged, and the same latencies. The live cost was not measured.

It stays for three other reasons:

- Of the 950 lines of `Cell` and `Harq`, only the users' window, about 150, repeats `FapiMac`. The rest is the scheduler and the phones, which `FapiMac` needs above it too.
- A live site is killed at any instruction. The rig commits an ACK and its line in the history together, and behind `FapiMac` they would be two commits ([site-runs.md](site-runs.md#fapimac-in-the-simulator)).
- The layout of the rig's surviving memory would change.

So `FapiMac` is tested under faults in 40% of the search's small networks, and the rig's live runs still use the rig's own MAC.
