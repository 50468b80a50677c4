# What the fixes of 0.4.0 cost together

Each bug's own cost is in [its entry](bugs). This compares 16f391b with the fixes, live at true time on DPDK over memif, by turns on a 32-vCPU AMD EPYC virtual machine that ran nothing else and was slow. Five runs each, as median and range.

```sh
ranpool run scenarios/capacity.yaml --set fronthaul.transport=dpdk --set sites=24 --set fronthaul.gbps=20 --set duration_s=3 --out runs/cost
```

| | 16f391b | with the fixes |
| --- | --- | --- |
| 24 sites: busy time a carrier-slot, us | 31.3 (29.6 to 31.9) | 29.5 (28.6 to 31.2) |
| 24 sites: PRBs refused, % | 0.42 (0.08 to 0.52) | 0.21 (0.13 to 0.25) |
| 48 sites: PRBs refused, % | 93 (91 to 97) | 95 (89 to 96) |
| 48 sites: runs that broke a promise or could not be judged | 1 | 0 |

The ranges overlap, so no cost shows. At 48 sites both builds are far past this host's limit. No ladder was played, and the default transport was not compared.

Simulating `kestrel-x10.yaml` for 0.04 s on one thread takes 192 s and 18.5 GB, against 139 s and 8.7 GB (one run each, on a busy machine). The causes are in [O18](bugs/O18-census-adds-every-site.md). Beside CI's other stages that passed the 300 s after which `scenarios.kestrel-x10` was killed, so it now has 900 s and starts first. What it plays and asserts is the same.
