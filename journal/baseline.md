# The first working version

Live results for promise 5 here rest on a rule that called a missed slot rig-late too readily ([V302](bugs/V302-every-miss-of-a-busy-site-is-rig-late.md)), so some of those slots may be the pool's.

The tag `first-working` is commit d9dddef, the first with `ranpool run`. It plays the whole job live: LDPC uplink and downlink, two copies, in-order
delivery, and the check. Later versions are measured against it.

## Its capacity

Live at true time on 3 servers of 4 cores, with default traffic (3% mean uplink load), on a shared 32-vCPU Zen 5 virtual machine. One run each.

```text
ranpool run scenarios/small.yaml --set sites=N --set fronthaul.gbps=10 --out DIR
```

| sites | carriers a core | air time | link | `held` | on time | pool busy |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 2 | 30 s | 100 Gbit/s | yes | 99.995% | 14% |
| 12 | **4** | 10 s | 10 Gbit/s | yes | 99.9997% | 23% |
| 24 | 8 | 10 s | 10 Gbit/s | no: 93% of PRBs refused, 13% of the downlink blank | 99.86% | 40% |

So its capacity is at least 4 carriers a core and under 8. It was not short of cores. Once it fell behind it refused nearly everything and stayed
that way; [link-sharing.md](link-sharing.md) and [admission.md](admission.md) have the two causes.

## Against a later version

The same command for 4 s, alternately, on three seeds. "Now" is f3a7c94.

| sites | busy core time, s: `first-working` | now | PRBs refused, %: `first-working` | now |
| --- | --- | --- | --- | --- |
| 12 | 9.4, 9.6, 10.0 | 6.4, 6.3, 6.7 | 0.16, under 0.1, 0.18 | 0 |
| 24 | 19.1, 18.4, 19.1 | 10.4, 10.3, 10.1 | 11.3, 11.3, 10.6 | 0.05, 0.25, 0.12, all for the link |

On another day `first-working` held 24 sites on three seeds of three, so its capacity is about 8 carriers a core at best. Busy time at these sizes is mostly rounds that are nearly empty, and understates the gain.

## Measuring here

- A separate benchmark machine was half as fast, and its vCPUs waited for the host for longer than a run lasts. At 12 sites, in three alternating pairs, the median busy time there was 31.0 s for `first-working`, which refused 88 to 92%,
  and 21.7 s for c80391a, which refused 0.2 to 0.4%. It could not carry 90 sites.
- The figures in `docs/performance.md` are from the development machine with our own other work stopped. Its host takes vCPUs away for 2 to 25 ms, several times in most 30 s runs, and a run that meets a long stall refuses too much at any size.
- For one spell, the host put our vCPUs on both threads of its cores, and everything cost 40% more. On c80391a, 20 carriers a core then held on three seeds of three, and 32 were a [standing overload](admission.md#running-at-the-brim).

Every 30 s run of the capacity scenario on the last four versions, outside that spell. They differ in admission, and hardly in cost:

| `held`, of three seeds | 16 a core | 18 | 30 | 32 | 34 | 36 |
| --- | --- | --- | --- | --- | --- | --- |
| c80391a | | | | 3 | 2 | 2 |
| f3a7c94 | 3 | | | 2 | 1 | 3 |
| 870dc73 | | 2 | | 3 | | 1 |
| 1c63ee1 | 3 | | 3 | 2 | | |

With the busiest server killed for 1 s of 6, three seeds each: at 36 a core, f3a7c94 kept all five promises, and 870dc73 broke the fifth once (99.74%) while the host was slow. At 32, 870dc73 was 99.98% on time or better, but in two runs
over 1% of slots were rig-late, which shows nothing.

On f3a7c94 and 870dc73 together, the other traffic of `docs/performance.md` held in 5 of 6 runs (tiny blocks), 4 of 4 (cell edge), 6 of 6 (full carriers) and 3 of 4 (uneven sites).

**Wrong guess:** that 12 full carriers were the pool's limit. The switch emulator had one thread each way for them, fell behind, and the pool took that for a slow link. With three, 20 hold.
