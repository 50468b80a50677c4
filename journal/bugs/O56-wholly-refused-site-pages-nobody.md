# O56: a site whose every block is refused pages nobody

**Status:** mended

**Found by** a model that read the alerts against faults of its own.

**How it showed.** With a site that has refusals and no ACK, miss or failure, promtool raised no page. `RanpoolRefusing` is a ticket, and is of the whole pool.

**Cause.** `RanpoolSiteUnserved` took only missed attempts for traffic.

**Fix.** It takes refused ones too.

**Test.** A row of `tests/alerts/test_alerts.py`.

**Cost.** A site that cannot join now raises this page beside `RanpoolSiteJoining`.
