# Credits

**Problem.** In overload about 80% of attempts were repeats of a refusal. Each wastes a device's transmission, and each took of its site's tokens, so a site that had been refused soon counted as surging.

**Decision.** The site learns [a credit](../docs/architecture.md#admission) from its grants, and tells its MAC. It needs no message from the servers, and so covers the link and the ports too. The unit is PRBs times antennas, which a MAC knows for any carrier.
Uplink tokens now pay for what was granted and what waits in the devices. A refusal only leaves a block among what waits. Grants alone would not do: in a unit test, sites that surged then kept their tokens, and the standing queue starved a wide block.
So a MAC that reports no buffer status is charged for its refusals, as before.

| without credits, and with | uplink | PRBs refused, % |
| --- | --- | --- |
| Busy hour at 4, 5, 6 and 8 a core, live on DPDK, in Mbit/s a carrier | 12.5, 8.0, 8.3, 6.0; **14.6, 10.4, 9.7, 5.8** | |
| A surge with a crash, live on UDP | 2.1; **3.4** | |
| The same on DPDK | 9.5; **7.7** | |
| 81 simulated surges, geometric mean in Mbit/s | 588; **592** | |
| `sim-admit-tdd-cores`, just within capacity | 3,234; **3,228** | 0.5; **1.9** |

These are single runs of a draft, on an AMD EPYC with AVX2 only. That draft halved the credit at each refusal, and counted each block that it held back twice. The credit now falls by a quarter of the way, and the last case refuses under 1%.

The load now falls only if over a fifth of the blocks are refused too. [A few wide refusals](surges.md#who-is-refused) had held back the small blocks.

**Counting.** The rig marks the first attempt of a block that waited for credit as `held_back`, and the checker counts one refusal for it, in the slot in which it went. Data that never became a block shows only in `played_share`.
So a deep overload now reports little over half of its PRBs as refused, where it reported over 90%. That is a change of counting, and no gain.

## The exact rules in 0.7.0

### Credits

A site tells its MAC how much to plan, so that data waits in the devices and no transmission is wasted. The credit is a number of blocks, and a load in PRBs times receive antennas, over all of the site's carriers.
The load starts at all of them. When more than a ninth of a plan is refused, it falls a quarter of the way to 32 PRBs over what was granted. Otherwise it grows by a quarter. The number of blocks is the bound on a plan.

The site's oldest block needs no credit. In a report, a block that a credit held back counts as refused, once.

### Floods

| what cannot be refused | its bound |
| --- | --- |
| A site's plan | A quarter more entries than it was last granted, and headroom of 400 for a server's sites, at least 16 each. A plan of up to 16 within that share is not cut. It halves while no samples are answered. The site ends the rest as refused |
| The downlink that is handed in | 20% of a server's port and 400 kB a core in each slot. The endpoint serves its lightest sites first, and leaves the rest blank |
