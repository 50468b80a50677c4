# Steps of a host's clock

**Problem.** A node's time was its host's `CLOCK_REALTIME`, held so that it never went back. So a step back stopped the node for as long, in silence: 8.59 s after a 20 ms spike
(1,355 ACKs of 2,096), 37 s after a boot on TAI, and the whole pool for a leap second. A server that stood still did not read its heartbeats, and acknowledged on a dead partner's copy.

| Option | Cost | Verdict |
| --- | --- | --- |
| A large step back starts a new life | A leap second drops every server's held blocks at once, and 2,000 slot numbers come twice. The MAC and the application are promised that slots only go up, so they would wait out the step, or the promise would go | not built |
| The same, keeping the store | Each held block's timers and slots need rebasing, and the slots still come twice | not built |
| Take the latest time that any peer shows | No pings, and safe from replays. But one host that drifts ahead moves the whole pool for good | not built |
| Keep the pool's time on the monotonic clock, and ask peers for it after a reboot | The pool can stay ahead of its hosts' clocks | chosen |

Air frames follow GPS, which has no leap seconds, so running on is also what a radio needs. With no step back there is nothing for the history, the checker or the replay filter to allow for.

A node must never serve at a time that it would have to take back. So its clock starts years before slot 0, where every node already does all but serve slots, and learning the time is a jump forward.
Only a site waits for that. A server with no site in reach still gives up its spool.

| Case | Before | Now |
| --- | --- | --- |
| `sim-loss-clock-spike-at-site`, ACKs | 1,355 | 2,096, as with no event |
| Live, a leap second on all five hosts: ACKs in 0.3 s, from 0.15 s after | the pool stood still | 2,963, none missed |
| Live, a site's host boots 37 s ahead | the site stood still | 2,964, none missed |

**What is left.**

- A pool that most hosts started ahead stays ahead. One that they started behind jumps forward once they agree.
- If no node has the time and most hosts of the first three to answer are behind, slot numbers from before the outage come again, to MACs that have started afresh.
- One node that is cut off, and drifts or starts over 60 ms ahead, moves the whole pool for good.

**Far clocks do not vote.** At first they did, and a node that was ahead of the majority went back at half speed. In 12 of 100,000 schedules a site was then unserved for 0.5 s or more,
and the node that was ahead was often the only one with the right time. A clock that never goes back can meet a bound of 150 ms only if the others come to it.
So the third option is taken after all, but only beyond 60 ms, which no connected host's steps reach. A site also asks its upper node before it takes the median of hosts.

A site and its servers that were both far from their hosts, as after a leap second, swapped times every round, and closed a gap of 2 ms by only 80 us each time.
Moving a site only as far as was proved had been meant to prevent that. It now moves only on an offset that has lasted a round.

**Wrong guesses.**

- The cause of the ACK on a dead copy looked like liveness judging by the wrong clock. But only the simulator left a heartbeat queue unread while a clock stood still; the live runtime reads it once a slot, and now both do.
  A clock stands still for 20 ms at most, which bounds how late a death is noticed.
- A 64-bit boot first went into a longer envelope, and its echo into every `SlotContext`: 16 more bytes a datagram, and an older release's datagrams no longer parsed. The nonce's salt was already 64 random bits
  for each start, so it is the boot, and the echo is in the `Manifest`, without which nothing airs: 8 bytes a carrier's downlink slot.

## The exact rules in 0.7.0

| Event | What the node does |
| --- | --- |
| Its host's clock is stepped by 20 ms or less, or to within 20 ms of the node's | follows it. After a step back it stands still for as long |
| Any other step, such as a leap second | runs on. After a step ahead a site airs nothing until its servers have confirmed the time, about 2 ms, since its machine may have been paused |
| Its host's clock is slewed by over 0.2% | goes with it if it was within 10 ms of it. Otherwise it runs on, and takes the slew for one step once it is over. But it goes with a slew that its peers have too, or that exceeds its host's error by 250 ms |
| It starts after a reboot | serves no slot until a peer has told it the time, which takes 2 to 4 ms. If no peer has the time, a site takes the median of its own host's and at least two servers', or after 1 s one's. If its host's clock is before slot 0, it waits for that, or until it hears a node that runs |
| A peer is more than 60 ms ahead | jumps to its time, even if it is the only one. So parts of a pool that started apart join at the later time |
| A server or upper node differs by less from most of five sites | takes their time. Sites that have been silent for 80 ms do not count. It asks every 20 ms, and goes back in steps of 20 ms at most. An offset below the fibre's delay moves nothing |
| A site differs by less from its servers | keeps to its host's clock if that is within 20 ms of their time. Otherwise it takes theirs, unless they come to it within a round |
| Most hosts are ahead of the pool for 1 s, or at all before slot 0 | the pool jumps to their time |
