# Paths not taken

Code that was built, measured and left out. The files here are not compiled.

| option | its code | why it lost |
| --- | --- | --- |
| `pool.sample_copy: resent`, `pool.hedge: always`, `pool.soft_state: soft_bits` | commit fe01d04 | [takeover](../takeover.md) |
| `pool.network_core: true` | commit fe01d04 | [the live runtime](../live-runtime.md) |
| `pool.tasks: block` | commit fe01d04 | [code-block parallelism](../code-block-parallelism.md) |
| One core decides a host's contended requests in order | `ordered_excess.patch` | [admission without a lock](../trunk-admission.md) |
| Admission under one lock | commit 499b5e6 | the same |

`memif_starts.patch` saves the rig's servers [under 1 us a carrier-slot](../roofline.md), and applies to commit 948093af. It was held back while a safety finding of the search was untraced.

`slot_path.patch`, `faster_receiver.patch` and `tdd_admission.patch` are [speed work that did not land](../speed-left-out.md). They apply to the commit "Prove by views, run on through clock steps, and infer nothing from sheets".
