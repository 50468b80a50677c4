# T6102: after a crash in a surge of many small blocks, a block's copy is late

**Status:** open

**Found by** `ranpool search --kinds surges --arrays 1 --mixed 1`, on seed 5127.

**How it showed.** 62 sites on three servers of three cores surge to 35 times their load, and one server crashes 0.3 ms later. Up to 7 of about 5,200 slots are late, which is 1.4% of the surge (simulated). No block is lost.

| the schedule | seeds that break promise 5 |
| --- | --- |
| as drawn | 9 of 16 |
| with `traffic.users_per_prb: 1` | 1 of 8 |
| drawn without arrays | 0 of 8 |
| without its crash | 0 of 3, each of which is late with it |

**Cause.** It looks like the rest of [T2](T2-late-in-surges.md), since all late blocks are the dead server's wide ones from the surge's first two slots. But they are not decoded late. In four runs, all 24 were held by the survivor 76 to 174 us before their deadline, and `Timing::last_result` asks for 45. Their copies then took 110 to 190 us to be held by the second server, and `kCopyHop` allows 40.

Users that share PRBs make that slot about 800 blocks, most of them of one to four PRBs, and each survivor holds up to 135 in 100 us. That the copy waits behind them in the shards' rounds is inferred from this. It was not measured at which end it waits.

**Not tried.** A time for the copy that follows the length of a round would shorten every busy server's window, so its cost has to be measured. Or a shard could send and read the copies of its oldest slot first.

**Test.** `search.Search.ACrashInASurgeOfPairedUsersMakesNoSlotLate` is marked.
