# W27: a drained site that is removed while the pool is down raises the alarm for a loss

**Status:** mended

**Found by** a model that retested the fix of [L67](L67-first-blocks-lost-without-alarm.md) on real processes. 0.4.0 shows it too, and that fix widened it to users with no block.

**How it showed.** A site was drained and stopped. It was removed while all other hosts were off, and their start gave four gaps of unknown length and the alarm, with nothing lost.

**Cause.** The record forgot that a site is empty at any change of its term, since it might have been called back in between.

**Fix.** It keeps that if the map is just one version on. After more commands, the alarm remains a part of [W21](W21-drained-shutdown.md).

**Test.** `faults.drained_site_is_removed_while_all_hosts_are_off`.

**Cost.** None.
