# Paths not taken

Code that was built, measured and left out. The files here are not compiled.

| option | its code | why it lost |
| --- | --- | --- |
| `pool.sample_copy: resent`, `pool.hedge: always`, `pool.soft_state: soft_bits` | commit fe01d04 | [takeover](../takeover.md) |
| `pool.network_core: true` | commit fe01d04 | [the live runtime](../live-runtime.md) |
| `pool.tasks: block` | commit fe01d04 | [code-block parallelism](../code-block-parallelism.md) |
| One core decides a host's contended requests in order | `ordered_excess.patch`, on commit 212568aa | [admission without a lock](../trunk-admission.md) |
| Hedges wait while the partner's results keep coming | `patient_hedges.patch`, on the commit that adds it | It [saved no hedge](../rounds-and-blocks.md#what-lost) |
| A lasting load uses more of the reserve for a crash | `fuller_sprint.patch`, on commit 12bfb83b | [It was late live](../margins.md#what-lost) |
| Admission under one lock | commit 499b5e6 | the same |
| memif copies each frame in the server | commit c7d5c6e6 | [who copies a frame](../zero-copy.md) |
| memif's frames are fetched only at their start | `memif_starts.patch`, on commit 948093af | It saves the rig's servers [under 1 us a carrier-slot](../roofline-of-0.7.md), and was held back while a safety finding of the search was untraced |
| Each site's small blocks go before any wide one | `small_first.patch`, on commit 99877609 | [surges](../surges.md#who-is-refused) |
| A takeover starts its blocks' serial parts first | `head_start.patch`, on commit 99877609 | [surges](../surges.md#searching-full-pools) |
| Both servers test each block, and either can refuse it | `window_rewrite.patch`, on commit c7d5c6e6 | [It carried no more](../admission-rewrite.md) |
| A cheaper slot path | `slot_path.patch`, on commit 7232c5b6 | [speed work that did not land](../speed-left-out.md) |
| A faster receiver | `faster_receiver.patch`, on commit 7232c5b6 | the same |
| Admission for TDD | `tdd_admission.patch`, on commit 7232c5b6 | the same |
| A replay of an upper node, and one outbox for large submissions | `upper_replay.patch`, on commit d59b177a | [what an upper node costs](../upper-node-cost.md) |
| A learnt price for a block's serial steps, and smaller parts | `serial_price.patch`, on commit 6b150407 | [wide blocks](../wide-blocks-and-stretched-windows.md#what-failed) |
| One core does a server's whole round | `whole_rounds.cpp`, which commit ccd084e1 replaced | [the turn](../the-turn.md) |
| Paired minima in the decoder | `paired_minima.h`, written for commit 2f038773 | [cold caches](../cold-caches.md) |
| Zigzag checks in the decoder | `zigzag_checks.h`, written for commit 80189d7a | [the decoder's schedule](../decoder-schedule.md) |
| A late row runs only its vectors with failed checks | `sparse_rows.patch`, on commit c9d844d3 | [how a code block ends](../decoder-ending.md) |
| The encoder keeps its columns in AVX-512 registers | commit fde4ed09 | [the encoder](../encoder.md#the-busy-hours-blocks) |
| Small code blocks share a vector | `shared_vector.cpp`, written for commit 27aae5fe | [shared vectors](../decoder-shared-vectors.md) |

Each patch passes `git apply --check` on its commit. Most do not apply to today's code.

`aegis.patch` applies to 9dfc525d, and is [another keyed check](../keyed-check.md#aegis-built-and-not-applied). `owner_only.patch` is a first form of [the downlink to the owner only](../roofline-of-0.7.md#the-downlink-to-the-owner-only).

`host_file.patch` applies to 7a3e9e06. It measures a host into a file that `size` and `simulate` take, and has its own journal entry. It was left out because its fit fails its test on a slow host. With it the simulator matched the live busy hour, but held twice the quiet hour's live size.

`outside_scripts.patch` is no path that lost. It makes the testers' outside scripts follow the interfaces of 0.8.0: `pool init`, one store, `will_resend` and the result of `transmit`. It changes none of their demands.

`planar_estimator.patch` applies to 5322991f. It keeps the estimator with pilots across the lanes and tunes it, which is [slower with four antennas and faster with one](../one-estimator.md#which-estimator-stays).

`reading_patience.patch` is [the attempt at H8508](../bugs/H8508-large-ledger-passes-between-upper-nodes.md). `record_holders.patch` is no path that lost. It makes the testers' check of the clients' record judge each block by its holders, and adds one command that plays it.
