# Recording and checking the history

## The problem

A promise is only as good as the evidence for it. The evidence has to survive its node's SIGKILL, because the events that
matter most are a victim's last ones. It has to cost the slot path nothing that shows at p99.99. And there is a lot of it:
360 carriers make 106 million events in 30 s.

All figures are from the 32-core development machine while it was busy with other work (load average 10 to 16).

## Where a node writes

`bench_check --benchmark_filter='Ring|Write'`, 2 million events, range of three runs. Times include one reading of the clock.

| option | p50 | p99.9 | p99.99 |
| --- | --- | --- | --- |
| a `write` for each event | 580 to 880 ns | 3.3 to 6.9 us | 27 to 49 us |
| a mapped file | 30 to 40 ns | 2.6 to 3.8 us | 10 to 15 us |
| **a ring in shared memory, drained by another thread** | 30 to 40 ns | 0.08 to 0.17 us | 0.3 to 0.4 us |

A buffer in the process was never an option, since it dies with the process. The mapped file survives and has the same
median, but the first write to each page is a fault into the file system. The benchmark is too short to meet write-back,
so it flatters both losers.

The ring's price is that it can fill. Waiting would let the disk make slots late, so the event is dropped and counted, and
the check then exits with 3 and calls no promise kept. A lost event can hide a violation as easily as invent one.

Two details make a crash at any instruction safe, and a test kills a writer 60 times to show it:

- The event count and the write position share one 64-bit word, so an event is whole and counted, or absent. A site's
  devices use that count to learn whether their last step was recorded.
- A byte's place in the file follows from its place in the stream. A drain that dies and starts again writes the same
  bytes to the same place.

## The format

Variable-length integers, with an attempt's times relative to its slot: 20.6 bytes an event, against 102 as JSON lines
(2.2 GB against 10.8 GB for that run). Coding each record against the one before would be smaller, and was not built,
because records that stand alone can be sorted by copying bytes and need no state to survive a crash. Downlink payloads
are stored as seeds, and the checker encodes them again.

## How the checker divides the work

No promise relates two carriers. So one pass sorts records by carrier, spilling past 512 MB to a temporary file, and then
each carrier is checked alone with a table of its blocks. Not built, and why:

- *Merge all nodes by time, and check as a stream.* Memory would not grow with the run at all. But it must forget blocks,
  and a replayed or repaired copy can come at any age. It would also trust the order of clocks that the faults disturb.
- *Let each worker read every file and skip other carriers.* An upper node's file serves 240 carriers, and would be read
  once for each batch of them.

The tables keep no events. For the few violations that are shown, the carrier is read again.

| 106 million events (simulated), 4 cores | wall | CPU | peak memory |
| --- | --- | --- | --- |
| `ranpool check`, modelled PHY | 4.9 s | 19 s | 675 MB |
| the same, encoding every downlink slot with the real encoder | 11.4 s | 42 s | 684 MB |
| `ranpool history`, modelled PHY, to /dev/null | 9.0 s | 22 s | 47 MB |

The second row is the same history with `phy_modelled` switched off, so it times the work and its digests do not match.
Memory beyond the sort buffer is about 100 bytes for each block of the carriers being checked, so it does grow with a
run's length, though not with the network's size. A small history in memory (9,600 events) takes 0.5 to 0.7 ms, which is
what the fault search pays.

## Wrong guesses

- **That subtracting a clock fault's offset gives true time.** The first eventful run reported an ACK 178 us before its
  second copy. A node's clock never goes back, so when an offset ends it stands still and its error shrinks from turn to
  turn. The recorder subtracted that error from an arrival time that did not have it. Arrival times and the recorder now
  use the same error, set in each turn. The deadline is judged on the site's own clock, so attempts store the offset.
- **That two holds on two servers are two copies.** A hold by a life that died long ago would pass. Yet a hold by a server
  that died just now must pass, since that is the one crash that the promise allows. The line is at 50 ms. It is a
  judgement: a protocol that trusted a dead copy for less than that is caught only if a second crash loses the block.
- **That a run with no violation has held.** An empty history kept all five promises. So does a rig that falls behind and
  skips its slots. An empty run is now not held, and the summary points out a load below the scenario's.

## A history for years

**Problem.** A server's history grew by about 100 GB a day on the spool's disk. Once that was full the spool failed, and a crashed
server could not restart. One flipped bit read as a broken promise in 138 of 250 tries, and as nothing in 52.

| To bound it | Verdict |
| --- | --- |
| One file as a ring | not built: a copy that is taken while it is written is torn, and room cannot be given back |
| Pieces, the oldest deleted | chosen. Each names the piece before it and that piece's length, so a reader knows whether it has them all, and frequent copies add up to a whole history |

A bound on size alone was not flat over 20 minutes: the switch records little, and was still filling its 32 MB at 0.9 MB a minute. So in service the
default also drops what is five minutes old.

| To keep the spool's room | Verdict |
| --- | --- |
| Give way as the spool grows | not built: the spool grows when the upper node is dead, and a dead node deletes nothing |
| Leave free all that the host's spools may need | chosen. A small disk with the default `spool.mb` then keeps no history, and the log says so |

| To check a trimmed history | Verdict |
| --- | --- |
| Judge the window that all nodes still have | not built: a block that was acknowledged before the window and never delivered would pass, and that is the fault that matters most |
| Refuse it, with exit 2 | chosen |

The checksum is one running XXH3 for a piece, in its header. A checksum for each write would need framing, and could not tell a flipped
bit in the last write from a torn one. A running sum cannot be resumed from a file, so each start begins a piece. A version number is one
bit away from the last, which had no checksum, so the new header goes on with bytes that no old record begins with.

`node-state` was a sparse file, and a page that found no room was a silent SIGBUS. A process now takes its pages at the start. Refusing
to start without them was the first plan, but a node with no state is only a rebooted node, so it runs on anonymous memory and raises an alert.

**Wrong guess.** At 400 days we expected a slot number cut to 32 bits in the protocol, and the nodes alone passed at every age up to 30 years.
It was the switch emulator, whose links counted picoseconds in 63 bits and passed nothing after 106 days. The traffic model also replayed arrivals
from slot 0, so a new site began with a full backlog that was 400 days old.

## Real reboots of sites and upper nodes

A `reboot` under `run` keeps the history and models the application's disk, and passed. The same by hand, with SIGKILL and emptied or restored
state folders, broke three promises in four runs of four, and raised a false alarm of lost blocks. All three causes were in the rig:

| Cause | Mend |
| --- | --- |
| The reference application's "synced" cursors were in `node-state`, so it told the pool that blocks were safe and then forgot them | By hand it syncs them to a file, in place |
| The history's last 20 ms go with the host, so it can be ahead of the cursors or behind | Each start records every cursor. What falls in a gap that `gather` has dated is counted as unverified, as a server's holds already were. Syncing the history before the cursors was not built: a history that is off or failing would then stop deliveries |
| A restored state brought back devices that had since been acknowledged | A state that is behind the node's history counts as lost |

## Twenty minutes, 400 days after slot 0

`tests/service/service.py`, with 4 carriers on 3 servers, threads that sleep, and a machine that other work kept busy. It fails a use that grows by over
1 MB and 2% from the first half's peak to the second's.

| Run | Blocks delivered | Disk, MB | Largest growth in memory, MB | Result |
| --- | --- | --- | --- | --- |
| True time, history bounded by size alone | 5.1 million by 18 minutes | 281.3 to 296.6 | | failed: the switch's history |
| True time, by age too | 5.7 million | 285.1 to 288.8 | a server, 31.9 to 33.3 | failed: memory |
| Stretched 10 times, on later code | 678,149 | 106.3 to 106.2 | a server, 20.0 to 20.8 | passed, with every restart on a full disk |

In the server that was looked at, the growth was in its arena, by 0.6 MB in six minutes and 0.3 in the next eight. We take it for the high-water mark,
which each longer stall raises: those nodes stalled about 1,000 times a second. A polling node touches part of its arena at the start. True time on a quiet machine was not run.
