# S3: a site's key stops other sites' third copies from being recovered

**Status:** mended

**Found by** a model, on real processes (`site_key_starves_recovery`).

**How it showed.** No block of another site was decoded again.

**Cause.** One part could claim the whole budget for records.

**Fix.** A record is no longer than its attempts can be. A site takes no more than it leaves, each may have one record, and a site with no job running goes first.

**Test.** `custody.Records.OfOneSiteLeaveRoomForAnothers`.

**Cost.** One site alone has half of the budget.
