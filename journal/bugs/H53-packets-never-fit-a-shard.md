# H53: a wide block whose packets never fit a shard holds its carrier for 127 ms

**Status:** mended

**Found by** the search (`--kinds disasters --seed 6301104`). A model traced it.

**How it showed.** A lone site with four antennas and an MTU of 1280, on idle servers of half the usual speed, had no uplink for 127 ms (simulated). 0.4.0 does the same with the schedule once it is cut down.

**Cause.** A block's decoding can be cut into parts, but its packets cannot, and they were more than the shard's ledger ever takes. The rule for a starved block asked that ledger too, so the block went only after 255 refusals.

**Fix.** After 16 refusals a block may cross the shard's mark as it may the cores', if the shard has time free and one core could end the block in time behind a slot of other work (`ShardCores::try_uplink`).

**Test.** `tests/search/fixed/packets-never-fit-a-shard.yaml`.

**Cost.** None was measured. Each such block still waits 8 ms or more.
