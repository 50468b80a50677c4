# L453: a late reader gave other records the same numbers

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** Storage hung on two of three hosts. The first one's last write landed in the log that the second was reading, after the third had taken over. A table that was keyed by site and number lost blocks.

**Cause.** The claim was checked only before the read.

**Fix.** A claimant writes what it has read into its own log, and checks its claim after that, before it replays anything. See [when a Receiver is called](../receiver-calls.md).

**Test.** `durable.Durable.ReplaysNothingThatItHasReadAfterALaterClaim`.

**Cost.** Two more syncs in a takeover.
