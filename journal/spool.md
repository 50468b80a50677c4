# The disk spool

Live results for promise 5 here rest on a rule that called a missed slot rig-late too readily ([V302](bugs/V302-every-miss-of-a-busy-site-is-rig-late.md)), so some of those slots may be the pool's.

**Problem.** While the upper layers are away, servers hold up to 256 MB each of acknowledged blocks, in memory only. A sync takes 0.4 to
several ms, so no ACK can wait for one, and a server has no core to spare for a writer. That is the default: on faster disks,
[an ACK can wait](ack-after-disk.md).

| Store | Verdict |
| --- | --- |
| LevelDB, RocksDB, SQLite, LMDB | not built. All blocks are in memory anyway, so nothing is ever looked up; their own threads and allocation would run on polling cores; and the simulator could not tear their writes. Only the checksum is a library's (xxHash) |
| Append-only files, behind a seam of one order at a time | chosen. All logic is in the node, so the fault search plays the real code on a modelled disk |

| Telling the disk of confirmations | Verdict |
| --- | --- |
| A record for each | not built: a write for every confirmation, and removing a file could bring back blocks that it had cancelled |
| Nothing; a file goes when its last block does | chosen. A block's bytes never change and the cursor drops duplicates, so a stale record is harmless. Confirming costs one unlink from a list |

A few blocks that stay long would pin every file, so when the spool is half as large again as what is held, and an eighth of its limit more, the oldest file's blocks are written again from memory.

**When a block is due.** 20 ms after its slot, not after it reached this server. Otherwise crashes that pass a block on would keep it young for ever.

**Syncs.** Writes are padded to pages, so a torn one cannot damage an earlier one. After a failure the same bytes go to a new file, since a second sync may
report success for pages that the kernel dropped. A start syncs what it reads, since a SIGKILL leaves unsynced data readable.

**Another epoch's files** are left alone and counted. Deleting them could destroy acknowledged data over a typing error, and refusing to start would turn
a harmless file into an outage.

## What failed

All at true time, with the upper node stopped for 2 to 3 s and the writer on a polling core. Late slots leave out the rig's.

| Step | Before | After |
| --- | --- | --- |
| Writes through the page cache. A slow disk makes them 4 MB, and the copy takes the core | 24 carriers, 200 ms a sync: 26 late of 102,000, and 312 stalls against 68 with a fast disk | O_DIRECT, 80 carriers: 0 late in that case |
| Restored blocks were copied at the speed of a repair, by all servers at once | simulated: p99 of verdicts 1,806 us | 30 kB a slot: 966 us |
| The backlog was released at 60 kB a batch, however many blocks that was | 80 carriers: 65, 13 and 0 late with the spool, 0 and 36 without; 4 to 37% of PRBs refused; where traced, all after the upper node's return | 40 blocks a batch at most: 0, 0, 1 and 142 late, 0.1 to 23% refused. With a 2.5 s outage that filled the memory, 58 and 68 late with the spool, 66 and 338 without |
| The store had a bucket for each 16 kB, and blocks average 450 B | the runs just above | a bucket for each kB: 0 late and nothing refused in five runs |

The 142 fell in one 40 ms spell of a run with a healthy disk, and was not traced.

**Wrong guesses.** That the spool would be what hurt in an outage: it was the store's hash chains, with or without it. That surges would keep the writer busy,
as blocks wait behind refused ones: with 42% of PRBs refused nothing was written, nor in 8 s at 16 carriers a core.

**On separate machines** the first run failed the check, with 32,053 ACKs up to 19 us before their second copy. It had no switch emulator and so no fibre, and
one host's clock drifted 30 ppm. The second had 2 such ACKs, in the last 200 us: the only server that had heard the copy lost its own record of that. `gather`
now lets a server have lived as long as those that died with it. The third run passed with and without that change.

## What is left

A user that loses a block within the bound stops for good, and under default traffic that is the busiest ones: ten times as many blocks wait as were lost,
and more with every slot. Skipping the gap would break promise 3, so the way out is an operator's, a whole site at a time. Ending only those users, once all
of their servers deny holding the next block, would be better.

## A power cut of every server, with 0.1.0

The upper node is stopped, later every server loses power, and all come back. Default traffic and LDPC. Each row passed `ranpool check`, but for
those without a spool, which must fail. No block from before the bound was lost or left waiting.

```sh
ranpool simulate scenarios/power-cut.yaml --set seed=201 --set simulation.phy=modelled --out runs/cut
ranpool run scenarios/power-cut.yaml --set seed=201 --out runs/live-cut
```

| run | acknowledged | delivered | lost, and the oldest of them | waiting behind those |
| --- | --- | --- | --- | --- |
| Simulated, 24 carriers, seeds 201 to 203 | 32,733 to 32,858 | 24,373 to 24,852 | 730 to 782, 24.2 ms | 7,224 to 7,630 |
| the same, seed 201, `spool.mb: off` | 32,918 | 6,708 | 26,210 lost or waiting | |
| Simulated, Kestrel for 0.3 s, seed 301 | 382,150 | 278,880 | 29,540, 24.7 ms | 73,730 |
| One machine, true time, SIGKILL, 24 carriers, seeds 201 to 203 | 32,739 to 32,833 | 24,442 to 25,233 | 685 to 734, 23.5 ms | 6,915 to 7,578 |
| the same, seed 201, `spool.mb: off` | 32,907 | 6,705 | 26,202 lost or waiting | |
| the same, 80 carriers, cut after 2.5 s, when `pool.held_mb` had filled | 335,181 | 335,181 | 0 | 0 |
| Six machines that lose their unsynced writes, 48 carriers, **stretched 100 times**, seeds 101 and 102 | 45,602; 45,521 | 38,677; 36,815 | 1,432; 1,350, 23.0 ms | 5,493; 7,356 |
| the same, `spool.mb: off` | 45,709; 45,618 | 7,556; 7,427 | 38,153; 38,191 lost or waiting | |
| the same, with the spool, cut after the traffic had ended | 20,514; 20,451 | 20,514; 20,451 | 0 | 0 |

SIGKILL leaves the disk as it is, so the runs on one machine test timing and the others test syncs. In stretched time any disk is fast.

A bad disk, at true time: 80 carriers on 3 servers of 4 cores for 3 s, with the upper node stopped for 2 s of them, and the writer sharing a polling core.
Each run had about 244,000 admitted slots, and refused nothing.

| disk | late slots | p99.9 of verdicts |
| --- | --- | --- |
| no spool, seed 31 | 0, and 242 rig-late | 998 us |
| healthy, seeds 11, 12, 13 and 31 | 0 | 1,011 to 1,026 us |
| `disk.delay_ms: 200`, seeds 12 and 31 | 0 | 1,007 and 1,028 us |
| full, with `spool.mb: 8`, seeds 12 and 31 | 0; in one, 1,682 rig-late | 1,008 and 1,024 us |
| `disk.errors: 1`, seed 31 | 0 | 1,005 us |
