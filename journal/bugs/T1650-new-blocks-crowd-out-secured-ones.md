# T1650: new blocks take the servers' room, and acknowledged ones keep only their third copy

**Status:** mended

**Found by** a model that checked the records of real processes.

**How it showed.** The upper node was away until the backlog reached `pool.held_mb`, which was 0.5. All servers were replaced under load, and a second later the site's host rebooted. In two runs, 38 and 129 acknowledged blocks were lost. It paged.

**Cause.** A server admitted a site's `Secure` as it does a new attempt above its mark, and dropped it in silence from three quarters of `held_mb`. New attempts filled that room before the backlog had been decoded again.

**Fix.** Securing a block is a repair, and has the room of one: twice `held_mb` and 32 MB, of which admission uses `held_mb`. The reserve for blocks that the upper node waits for lies above that. A request beyond it counts in `out_of_memory_total`, and the site asks again. The other paths of an acknowledged block (`Recall`, `Copy` and the spool) never went through admission.

**Test.** `faults.full_backlog_is_secured_beside_new_blocks` lost 136 blocks without the fix.

**Cost.** Such a server holds more than `held_mb`, as it does after a partner's death. Its arena was already that large.
