# L137: a user waits for ever for a block that has come late

**Status:** mended

**Found by** the search (`--kinds ledger`), at seed 91102163, after about 126,000 schedules without it.

**How it showed.** A user's acknowledged blocks from number 8 on were never delivered, though their site was running (simulated). The site and the application had both been restored, and a replaced upper node had its address again for a moment.

**Cause.** Two ledgers had given one generation to different runs. The stale one got block 7 of the other's user and handed it over as late. Before that it notes the generation's origin, by a span of no length, so that a later start cannot give the generation to the rival. But that span continued the span of the place's last user, and vanished into it. The next start adopted the rival's user, reached block 7, and waited for a copy that had been freed.

**Fix.** A span of no length continues no run of copies.

**Test.** `tests/search/fixed/origin-swallowed-91102163.yaml`.
