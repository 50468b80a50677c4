# V61: a run on a starved host reports acknowledged blocks as not delivered

**Status:** mended

**Found by** a model that ran 24 sites beside busy loops.

**How it showed.** Five runs of twenty ended undrained, with promise 2 broken for 5 to 13 blocks.

**Cause.** Nothing was lost. The host met almost no deadline, so a user's earlier block was never acknowledged, and a later one that had been waited behind it, on two servers. `run` then stopped the pool.

**Fix.** When the drain gives up, the devices give up their open blocks, as a real MAC would. Delivery has no deadline, so the blocks behind them are then due, and the pool gets as long again. One that does not come still breaks promise 2. The users still count as stuck, so the run still exits with 1.

**Test.** `launch.RunTest.ABlockBehindOneThatIsNeverAcknowledged…`, which has a fade in place of a busy host. Without the fix it reports one block as not delivered.

**Cost.** Each block that is given up counts as one refused attempt. The simulator does not do this, since no host starves it.

**Rejected.** Excusing such blocks in the checker would not show that the pool still has them. A longer drain does not help a host that meets no deadline.
