# L454: a replaced node gave its Receiver the rest of its batch

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** A node was frozen, replaced and woken. Its Receiver took up to 814 blocks again.

**Cause.** The claim was checked once for a batch.

**Fix.** Each call needs a check that is under 5 ms old, and a successor waits that long before its first call. A call that has begun cannot be taken back. See [when a Receiver is called](../receiver-calls.md).

**Test.** `durable.Durable.BeginsNoCallOnceASuccessorHasBeenRestored`.

**Cost.** A start or a takeover takes at least 5 ms.
