# ACKs that wait for two disks

## The problem

An ACK meant that two servers had the block in memory. A blackout of every host therefore lost the last acknowledged blocks ([L845](bugs/L845-blackout-loses-the-last-blocks.md)): 40 of 112 in one play of its test, with the upper node off. All were named, and promise 2 asks for no more. Only an ACK that waits for disks can mend it. The question was what that costs within a deadline of 2 ms, and so whether it can be the default.

**It is not the default.** On this machine's virtual disk it refused nearly all of the uplink. In simulation it keeps promise 5 if a synced write takes up to about 250 us.

## The design

- **One gate** (`server/storage/disk_gate.h`). A server vouches for a block only once its own disk has it. A receipt waits there, and so does the ACK that a receipt allows. The ACK is sent by the server that sent the copy. A hedge, a spare holder and a repeated attempt all go by a copy and a receipt, so none needed a rule of its own. A drain's question is answered by the same test.
- **A takeover needs a third disk.** From memory, the standby acknowledges as soon as it has the copy. Here it knows nothing of a dead owner's disk, so it copies the block onward and waits for that receipt.
- **Group commit with no pause.** The next write starts when the last has ended, and carries all that came meanwhile. Any shard may start it. Shards poll for its end, every 35 to 60 us.
- **The time for the disk** is what admission leaves after its target for decoding: 615 us at the default settings. A block waits for the write under way and for its own, so a write may usually take 307 us (`Timing::longest_sync`). That is the time which otherwise absorbs a crash.
- **Refusals** (`spool/disk_watch.h`). A server refuses everything while its writes are usually longer than that, while one has taken so long that no block could be on time, and while its spool fails or is full. A standby refuses whole plans, as it does for its port, so servers tell each other nothing about disks. A server that refuses writes no blocks, so it probes with empty writes.
- **A site leaves** a server that has lagged for 10 ms, or for a fifth of the time. The server clears `has_partner` in its Presence, which already meant that it cannot acknowledge. A new field would have cost every pool a byte.
- **The checker.** The history records a hold only once it is synced. So the old rule, two holds before each ACK, now judges disks, with no new record. It finds the planted bug `ack_before_sync` with no fault at all. `ranpool search --disk SHARE` draws the setting in that share of its schedules but surges. It first did so in a tenth of all, which took their bad or absent spools from seeds that CI had played. The search excuses no loss there unless a disk was put back, given up or never came back.

## What was tried

### Refusing only while the disk lags

This was the first version, and my guess was that it would do for bandwidth too. It does not. A server admits all, falls behind, refuses all and admits all again, and each burst is late. So `spool/disk_allowance.h` limits the bytes of a slot. It has no limit until two writes in a row are too long. It then cuts by a quarter, and rises by 1/256 in each slot in which it binds.

Simulated. `small` offers 260 Mbit/s to 3 servers, with syncs of 100 us. `kestrel-live` offers 3.8 Gbit/s to 5, with syncs of 50 us. The runs with the allowance were 2 s and 0.3 s long, and the others 1 s and 0.2 s.

| scenario, and each disk's MB/s | on time, lag alone | with the allowance | Mbit/s carried, before and after |
| --- | --- | --- | --- |
| `small`, 100 | 91.7% | 100% | 232, 170 |
| `small`, 50 | 52.7% | 100% | 124, 73 |
| `small`, 30 | 51.2% | 99.57% | 69, 32 |
| `kestrel-live`, 500 | 100% | 100% | 3,894 of 3,895; 3,813 of 3,813 |
| `kestrel-live`, 300 | 82.2% | 99.91% | 1,734, 2,290 |
| `kestrel-live`, 150 | 68.6% | **93.4%** | 600, 636 |

The two worst rows still break promise 5. I take it to be the first burst, which comes before any limit is known, but did not trace it. The allowance also refuses where the deadline would have held: `kestrel-live` with syncs of 200 us went from no refusal to 8.5% of attempts, for the same load carried.

I did not narrow the port's share instead, though its books already share fairly. They also feed the stretching of sample windows and a model of the port's queue.

### Files that do not grow

2,000 direct writes of 16 kB, each synced, taken in turn on a loaded virtual disk with ext4 and no journal:

| file | p50 | p90 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| appended to | 185 us | 895 | 6,130 | 8,116 |
| after `fallocate` | 141 | 1,193 | 4,565 | 8,383 |
| overwritten | 105 | 749 | 4,259 | 8,020 |
| overwritten, with `O_DSYNC` | 104 | 411 | 4,405 | 8,011 |

An earlier run, with the machine busier, had medians of 758, 713, 591 and 653 us. `fallocate` leaves extents that each write must still convert. Filling files with zeros would double the bytes. So a new file takes the place of one whose blocks are all confirmed, by a rename, as PostgreSQL's log does. The first two files of a life still grow, and so do those of an outage of the application.

The old bytes stay behind the new, so each write to such a file is followed by a page that marks the end. That costs 4 kB a write: 150 MB/s in place of 129 in a simulated run of `small`, most of which was still spent in files that grow. A serial number in each write would save it, but needs a new version of the format. With the mark, every stored spool reads as before. The gain of overwriting was not measured in a running pool.

### Others

- **Retries after a failed write** backed off to 256 ms. The search found a site still without uplink 60 ms after its disks had room again. They stop at 16 ms here.
- **The receiver of the copy could acknowledge**, on a second message that tells of the sender's sync. That saves one hop, about 40 us, for one more message a block. It was not built.
- **The spool's thread** shared a CPU with a polling core unless there was one to spare, and a write needs it several times. `--poll` now demands that CPU, and `ranpool run` gives it. This is by reasoning, and was not measured.
- **`spool.mb` must be twice `pool.held_mb`.** Only held memory keeps room for the block that all of a user's others wait for, so it must fill first.

## Figures

**Simulated**, with the modelled PHY, a sync of fixed length and 2,000 MB/s. Real disks have a tail, which this lacks. Every row had 100% of its admitted slots on time. The disks' rate is that of all servers together.

| scenario | `ack_after`, sync | attempts refused | verdict p50, p99 | Mbit/s carried | disks, MB/s |
| --- | --- | --- | --- | --- | --- |
| `small`, 2 s | memory | 0 | 582, 833 us | 259 | 0 |
| | disk, 20 us | 0 | 749, 869 | 259 | 185 |
| | disk, 100 us | 0 | 839, 1,004 | 259 | 150 |
| | disk, 200 us | 0 | 867, 1,183 | 259 | 109 |
| | disk, 250 us | 0 | 909, 1,280 | 259 | 98 |
| | disk, 300 us | all | | 0 | 11 |
| | disk, 1 ms, with a deadline of 6 ms | 0 | 2,140, 2,756 | 259 | 88 |
| `kestrel-live`, 0.3 s | memory | 0.01% | 740, 993 | 3,813 | 0 |
| | disk, 100 us | 0.00% | 920, 1,339 | 3,813 | 1,091 |
| | disk, 200 us | 8.5% | 1,050, 1,517 | 3,813 | 1,055 |
| `overload`, 0.2 s | memory | 42% | 791, 1,101 | 2,662 | 3 |
| | disk, 100 us | 45% | 1,026, 1,493 | 2,614 | 757 |
| | disk, 200 us | 57% | 1,213, 1,697 | 2,265 | 651 |
| `crash` | memory | 0 | 661, 837 | 921 | 0 |
| | disk, 200 us | 0 | 868, 1,208 | 921 | 281 |

A faster disk is written more, since each write is padded to a page. The servers' busy time rose by 1 to 6%. With `memory`, `small`, `crash` and `power-cut` gave the same attempts, latencies and busy time as 0.7.1.

**Live**, on 4 CPUs of a virtual machine with a load average of about 95, whose disk other programs were writing: one site of 2 carriers, and 2 servers of one core. `memory` fails here too at true time, so these rows show only that such a disk is refused.

| time | `ack_after` | on time | attempts refused | verdict p50, p99 | a write, by the wall clock |
| --- | --- | --- | --- | --- | --- |
| true | memory, two runs | 77.4%, 81.5% | 42%, 39% | 712, 1,742; 637, 1,631 us | |
| true | disk, two runs | 0% of 622 slots, 0.4% of 980 | 95%, 91% | | 1,097, 878 us |
| stretched 10 times | memory | 100% | 0.5% | 276, 849 | |
| stretched 10 times | disk | 98.7% | 80% | 836, 1,532 | 2,608 us |

**Live, on an idle host.** [The manual](../docs/ack-after-disk.md) has the table. With the default deadline, `disk` refused all of `small` and of `busy-hour` at two carriers a core, in three runs each, while `memory` refused 0 to 0.3%. A write took 667 to 732 us there, against the 307 that are allowed. With a deadline of 6 or 10 ms and 32 HARQ processes it carried the whole load and kept promise 5, at 86 to 93 MB/s for 240 Mbit/s.

`dd` took only 167 us for a synced direct write of 16 kB over old bytes on that disk, and 291 us to append one. Why the spool takes two to four times that was not traced. Three or four servers and the run's history shared the disk, and the first files still grow. So the default deadline may be within reach of this disk, and that is the next thing to measure.

No disk with power-loss protection was measured.

## What is left

- A stall that begins after a block was admitted makes it late, and nothing can refuse it earlier. So promise 5 needs a disk whose writes stay under about 1 ms at p99.9.
- A server that restarts offers up to two files of confirmed blocks again. The ledger answers for them.
- A disk that lies about its syncs, or a spool in memory, passes for a fast one.
