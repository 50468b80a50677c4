# Replaced tests, checked

A test that is changed must stay as strict. A model that wrote none of these changes read each against the test that it replaced.

## Less strict, and mended

| Test | What it had lost | Now |
| --- | --- | --- |
| `sim-server-takeover-2000` (d5c9b43) | The kill moved to a fuller instant, which is stricter: 1,503 to 1,770 in flight on eight seeds, over a floor of 1,400. The old instant's case had no floor, so it could pass with little to take over | That case has a floor of 800. Eight seeds have 810 to 1,179, so the old 1,000 did hold by chance |
| `stale-map.sh`, replaced by six fault tests | The count of holders at each ACK | `Pool.expect_two_holders`: each ACK in the site's record was sent by a server that had heard from another, and both had the block by then, within 500 us for their clocks. It fails when one record is made to name nobody. Where two servers lose power, it starts after that |
| `custody.FirstStart.AfterSlot0...` | It waited for a false alarm for 20 ms, in place of 1,100 | 1,100 ms, and the site must still serve within 20 |
| `membership.RosterTest.ANodeIsRemoved...` | It compared the whole map, and then only two nodes | Every node's state. The dates differ by design, and have their own test |
| `upper.Endpoint.ADamagedOrMislabelledBlock...` | A release with no bytes, which is now a reminder and no bad message | It is sent too, and must not take the block's place |

The six fault tests still have a smaller site than the script had. `sim-loss-map-*` play the script's schedules in the simulator.

## Less strict, and left so

| Test | What it has lost |
| --- | --- |
| `operate.WrongClocks.*` | They step a mock of the host's clock, with the same offsets and limits, and so no longer run under the sanitizers. Only `launch.Events/FaultTest` steps a process's clock there |
| `search.PlantedBugs` | Each symptom must now match whole, which is stricter. But a search starts at a seed that is known to show it, and `trust_dead_life`'s, 2,418, is beyond the 2,000 that were allowed. Failures that are passed over are no longer replayed from a file |

## As strict

| Test | Change |
| --- | --- |
| `api.PoolTest` (28b6b39) | Time is stretched 40 times in place of `auto`. No assertion changed, and none is about lateness |
| `fapi.OwnMac.TheMarkWaitsForAHole` | A release now gives a hole up (L7). It is still refused while an attempt is open, and giving up has tests of its own |
| `sim.Clocks.AServerWhoseHostIsFarOut...` | Stricter: the server must work on, and no slot of the run may be missed |
| `inventory.Cells.*` | More is refused, each with its message, and what is read is compared as before |
| `custody.Kept`, `Silence` and `WrongShard`; `drain`, `users`, `envelope`, `seal`, `ru`, `runtime`, `store`, `upgrade`, `assembly`, `sizing`; the fuzz player and the stage | They follow an interface or the protocol, and assert the same or more |
| `released` | A third release |
| `operate.Guards.AStaleState...` | Stricter: a state that is in use is refused too |
| `live.FileDisk.ReportsAFullDisk...` | Its write still reaches /dev/full |
| `spool.Format.AnotherEpoch...` | Each case still has one exact answer |
| `operate.OwnEnds.AnApplicationIsToldOfALoss...`, and `fapi.IgnoredGaps`, which is gone | An application can no longer leave `gap` out (L9), so the test requires that call in place of the error |
| `custody.Kept.ABlockSentWithoutEnd...`, `CatchingUp.ThatHoldsAcrossGenerationsToo` | Each expects, exactly, what a fix changed: no attempt is dropped, and every place hears its gap |
| `operate.OwnEnds.AMacThatDropsABlockUnsaid...`; two `fapi.OwnMac` tests | The MAC claims the block, so that the release is still what gives it up. The others wait for the delayed `ue_ended`. All counts are the same |
| `sizing.*` | Stricter: a run counts only if it holds |
| `tests/audit/host.py` | It removes its own scratch folder |

## Accepts more, with the breach planted

The second checker, `tests/audit`, accepts two things that it did not.

- A gap for a block that its MAC gave up. Six planted histories show that a silent one, an early one and a wider one are still found.
- On separate machines, a hold that is dated after its ACK, if the ACK's record names that server and the server did record a hold ([why](order-by-cause.md)). That rests on the server's word, with no bound in time. On one clock nothing is excused, and an ACK that names no second holder is a new breach.
