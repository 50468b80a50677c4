# L1003: a restored application loses a cloned site's blocks with no page

**Status:** open

**Found by** the search, at `ledger` seed 81035258.

**How it showed.** A site runs on a second host from a copy of its state, and a server is cut off. The application is restored from a backup that is 35 ms old, and the site's first host comes back 7 ms later. Three blocks are lost with no page. Twelve other seeds of that schedule pass.

**Cause.** It was not traced. The backup is probably from within the last turn, as in W463, and the host whose marks would show that is no longer heard.

**Fix.** None was tried, for lack of time.

**Test.** `ranpool simulate tests/search/open/restore-beside-a-cloned-site.yaml` shows it. It has no mark, since a mark must show its bug and this one rests on one seed's timing.
