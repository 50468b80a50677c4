# O10: after a power cut `spool_overdue_seconds_total` jumps by 18 years

**Status:** mended

**Found by** a model that cut the power and upgraded pools, before this release.

**How it showed.** A server logged that it was 576460605957009096 ns behind the spool's bound, which pages.

**Cause.** A block that came while the server's clock was unset was dated by that clock.

**Fix.** Lateness counts from when the server learnt the time.

**Test.** `spool.Spool.IsNotOverdueForLearningTheTime`.

**Cost.** None.
