# How the simulator charges time

**Problem.** Takeover in 300 us and a pool of 40 servers cannot be tested at true timing on one machine, and a race that needs three
events within 100 us cannot be tested live at all. A simulator is of use only if a takeover or an overload costs there what it costs
on real cores.

| choice | options | why |
| --- | --- | --- |
| A server's time | one cost for each block; virtual cores that do what the live threads do | Virtual cores. The node's turn is serial, and that turned out to be the limit that admission misses (see `fault-search.md`) |
| A link | an event at each hop; one "busy until" for each link | The second, so that the live switch's threads can share the model without a lock. Booking a later hop for the future would make one site's burst block every other site, so all hops are charged at once and the slowest decides. This overstates the shared queue when one slow site bursts alone |
| The agenda | a heap; a timing wheel | A wheel with a heap for the present 128 ns. The plain heap was not built. The agenda is 3 to 5% of a profile |
| The keyed check | compute it; charge it | Charged, and computed only for damaged datagrams |

**Wrong guesses.**

- The first model read the socket as each datagram came. Live servers space their rounds, since a round costs a system call
  for each destination. With rounds of 30 us, Kestrel's p99 verdict went from 772 to 846 us. With the measured costs and rounds of 60 us
  it was 867 us.
- The first costs were guessed from single system calls. A live server measured 4.5 us for a turn (guessed 0.2), 1 us to handle a
  datagram (0.3) and 4.5 us for a destination (3).
- Arrival times were converted with the clock event's offset. While a clock stands still so as not to go back, its true
  offset is another, and 15 of the first 400 schedules showed ACKs "before" their copies. The fault was the simulator's.

**Ten times the size costs more than ten times as much.** The profile is flat: copying is 5 to 9%, and nothing else is over 3.2%. The
functions that grow most are the first to touch a node's state, so the cause is taken to be cache and TLB misses; the machine has no
counters to confirm it. Each variant ran once or a few times, side by side on a busy machine:

| tried | Kestrel | ten times | kept |
| --- | --- | --- | --- |
| Prefetching the next happening's machine, node and packet | no change | 8% less, within the noise | no |
| Huge pages for the heap | the same CPU time, 2.4 times the memory | not run | no |

## Threads

With a flat profile, only more cores could give a multiple. The difficulty is that a seed's result must not change, while all senders share the
links and one random stream, and ties at one nanosecond are common: every site plans at the same instant.

Each thread plays its own machines 5 us ahead, which is the least time that a datagram takes, and only notes what they ask for. One thread then
runs the ordinary agenda over the same window, with the notes in place of the machines. So links and ties see the order that they always did.
A window with a scenario's event in it is played on one thread.

| wall time | before | 1 thread | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- | --- |
| Kestrel, 0.1 s | 4.0 s | 3.8 | | 2.0 | 1.5 | 1.4 |
| `capacity.yaml`, 0.5 s | 1.75 s | | 1.9 | 1.8 | | |

Histories were identical to the earlier program's in all of these, and between 1 and 3 threads on 300 schedules of the fault search.

- A window lasts as long as its longest turn, and Kestrel's 40 servers take about three turns in one. The agenda's thread waits for half of its time.
  With four servers there is nothing to gain, so a long run of a small network is no faster. Sites could run 75 us ahead, but are a third of the work.
- At ten times Kestrel, making the nodes took seconds, so first lives start on their own threads too.
- A thread that has no core must not hold up the rest, so the agenda's thread takes any lane that has not begun. Ten threads on two cores took 1.85 s where one took 2.2 s.

## The fitted costs

They are in `src/rig/sim/costs.h`, and since 0.7.1 are multiplied by [fitted prices](prices.md). They were fitted to the turn, packet and job times of live servers with 8 to 30 sites each, on default
traffic, on tiny blocks and in overload, over loopback on an AMD EPYC virtual machine. Those runs timed each phase as a whole, so the split between a datagram and its
bytes is an estimate, as is the cost of submitting a job. The result is too kind: with 0.6.0 it refused only 0.5% of `capacity.yaml` at 40 carriers a core, where a live Zen 3 pool carried 12.

| work | where | cost |
| --- | --- | --- |
| Receive and verify, UDP | a shard's round | 0.4 us a round, 0.33 us a datagram, 0.09 ns a byte |
| Seal and send, UDP | a shard's round | 3.5 us a packet, 0.1 us a datagram, 0.13 ns a byte. With `simulation.bundles`, all that a round sends to one server, upper node or the switch is one packet |
| The same with DPDK | a shard's round | 0.05 us a round, 0.13 us a datagram and 0.05 ns a byte in, 0.14 us and 0.06 ns out |
| A job's step | any core | 0.5 us, and the PHY's cost; for LDPC 1.08 times its table |
| The turn itself | a shard's round | 0.5 us |
| Handle a server's datagram | in the turn | 0.7 us, 0.2 ns a byte |
| Handle a site's or an upper node's | in the turn | 0.34 us, 0.015 ns a byte |
| Write a datagram | in the turn | 0.1 us, and 0.15 ns a byte unless a job wrote it |
| Submit a job; take one back; refuse a block | in the turn | 0.08 us; 0.28 us; 0.3 us |

## The exact rules in 0.7.0

- **Network:** the live switch's own model. A datagram is through when the slowest link on its path has carried it. A long datagram is lost as often as its pieces would lose it, and any other as often as one packet. A stopped switch stops only the fronthaul.
- **Servers:** virtual cores on the live scheduler, at the costs in `src/rig/sim/costs.h`, which were fitted to live servers. Sites and upper nodes take no time.
- **PHY:** `simulation.phy: real` does the arithmetic, and `modelled` uses the real receiver's error tables. `auto` is real up to 48 carriers and 50 carrier-seconds. The keyed check is computed only for damaged datagrams.
- **Kill:** the turn in progress may lose its last datagrams. A site's or upper node's kill waits up to a slot for such a turn.
- **Disk:** a write takes 1 ms, 2 ns a byte and `disk.delay_ms`. A kill is a power cut, which tears that write and may undo unsynced creations and removals.
- **Pause:** each queue keeps 8 MB. **Clock:** hosts start right, and a rebooted node asks for the time. **Replay:** nodes run the live filter. **Drain:** the node stops within a slot of leaving.
- **Pool map:** each node runs the live follower. It looks at its start, every 10 ms, and within 5 ms of a change, where a live one may take a second.
- **`simulation.mac: fapi`:** the devices go through `fapi::Site`, so that the marks are kept by the same code as for a MAC of your own.
- **`simulation.core_stalls`:** each core stops for over 100 us 2.5 times a second, and for over 300 us every 8 s, 5 ms at most.

Nodes start 20 ms before slot 0, and get 2 s to drain. Caches, memory bandwidth, copying for the spool and start-up time are not modelled.
Half a second of Kestrel takes about a CPU-minute and 1.2 GB.
