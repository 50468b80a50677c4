# Speed work that did not land

A version was written on 16f391b to carry 1.4 times as many carriers a core. It failed CI, and it was no faster. Its fixes were taken over: [the proof by views](views.md), [clock steps](clock-steps.md), [giving a block up](giving-up.md),
[sheets](inventory.md) and [order by cause](order-by-cause.md). The rest is in three patches under [paths](paths/README.md). Each has its own journal entries inside it, with every change's figure. They build only together.

The figures are that version's own, on hosts two to three times slower than a quiet one, and were not measured again.

| patch | gained | why it is left out |
| --- | --- | --- |
| `slot_path.patch`: a standby that leaves samples unread, small jobs run in their round, cumulative confirmations, frames with no copy | A carrier-slot cost 0.894 of 16f391b's on DPDK, where 0.68 was the aim. By itself it carried 14 a core against 12 | It mends no bug, and it rewrites the code that the fixes need |
| `faster_receiver.patch` | The PHY cost 0.51 to 0.53 with four antennas on a fading channel, and 0.93 with the default traffic (replayed). One silent symbol no longer lost a block | It is speed work, and its cost tables move admission |
| `tdd_admission.patch` | `field.yaml` held 72 sites against 32, and a crash early in a surge had at most 2 late slots (simulated) | With it the pool carried 12 a core or fewer, blanked 0.47 to 2.35% of the downlink against 0.14 to 0.75, and over UDP refused 57 to 79% against under 5 (live). Of 5,000 surges 36 were late, against 29 at 0.2.0. It deletes decoding in parts, which is promised |

That version also made two live tests try again after a failure. Those retries were not taken over.
