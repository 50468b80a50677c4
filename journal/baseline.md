# The first working version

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

On the first row's seed, back to back, the present version used 34.8 s of busy core time against this one's 52.4.

## Measuring here

A comparison on a separate benchmark machine was useless: its vCPUs waited for the host for 26 to 58 s in each 22 s run, and even 6 sites were 1 to 25% rig-late on either
commit. The figures above and in `docs/performance.md` are from the development machine with our own other work stopped or confined to cores that the run did not use. Its
host still takes vCPUs away for 2 to 25 ms, several times in most 30 s runs that use 25 cores or more.
