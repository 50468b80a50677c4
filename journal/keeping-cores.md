# Keeping threads on good cores

Live results for promise 5 here rest on a rule that called a missed slot rig-late too readily ([V302](bugs/V302-every-miss-of-a-busy-site-is-rig-late.md)), so some of those slots may be the pool's.

**Problem.** At 30 carriers a core, whether a live run held was mostly luck. Two things showed in `perf` and in the servers' own times, on a 32-vCPU virtual machine with a polling thread on 31 of them.

- One kernel thread took 2.3 ms twice a second, always on the CPU where it had last run. When that was one of the switch's, 0.45% of slots were rig-late, against a limit of 0.2%.
- The same run cost 9.8 to 12.9 us a carrier-slot, and the turn 1.4 to 2.4. The host has about ten L3 caches, and moves some vCPU to another about every 2 s. So the groups that `run`
  [chose at the start](live-runtime.md#which-cores) were partly gone before slot 0, and mostly gone after 30 s.

## Other work on a polling core

| option | result |
| --- | --- |
| Real-time priority for polling threads | **Worse.** Four alternating pairs of 8 s at 68 sites: 0.9 to 16% rig-late and 5 to 49% refused, against at most 0.18% and 0.19%. The switch's own record showed no long stall, so we suspect packets that waited for a starved softirq thread |
| `nice -20` | No difference in four pairs |
| **Swap the thread with the launcher after two long waits** | Rig-late slots were 0.004 to 0.12% in three runs of 10 s, where four before had 0.35 to 0.66% |

Real-time priority was the obvious answer, and we had it switched on for a dozen measurements before comparing.

## A server's cores drifting apart

The first survey needs two threads to pass a cache line back and forth, which cannot be done under running nodes. So one thread visits each CPU in turn, times six lines that it left on each earlier one, and leaves
lines for the later ones. Near pairs take 80 to 390 ns and far ones over 600. A server's stray thread then swaps with one of the rig that is in the right cache.

Three alternating pairs of 8 s at 96 sites, which all held:

| | us a carrier-slot | of it the turn | verdict p99.9, us |
| --- | --- | --- | --- |
| Grouped at the start only | 10.8, 10.2, 10.8 | 1.81, 1.56, 1.82 | 1,562, 1,440, 1,504 |
| **Regrouped twice a second** | 9.9, 10.0, 9.7 | 1.46, 1.49, 1.40 | 1,389, 1,403, 1,340 |

This gives back what a host with pinned vCPUs, or none, would never have taken. It moves no work out of the servers.

## What failed

- The first probe laid its lines out in a regular pattern. The prefetcher learnt it, far pairs read as near, and there were 57 swaps in 4 s. The order is now random.
- Keeping the start-up's spinning threads until the nodes were polling made no difference in five pairs.
- The spool's writer shares a core with a polling thread, and follows it when it moves. Its time is now taken off the thread's waiting.
