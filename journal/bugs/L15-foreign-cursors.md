# L15: another run's cursors make the pool drop new blocks as duplicates

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`foreign_cursors_drop_blocks`).

**How it showed.** 248 of 300 acknowledged blocks were never delivered, with no gap and exit 0. The application now gets `InputError`, and nothing is confirmed.

**Cause.** Nothing tied an application's state to its pool, and cursors were checked only under `ranpool run`.

**Fix.** The record that the application saves now starts with the epoch, and with the boot that saved it. Another epoch is refused on any host. If the last life was on this node-state, or there is no record though one was given, a cursor beyond what was handed over is refused too. A life on another host saves its own boot first, so moving back is allowed.

**Test.** `fapi.SavedState.*`, `faults.application_has_cursors_of_a_longer_run`.

**Cost.** `save_map` is called once at each start. State from before this release has no record, so its first start cannot be checked.

**Tried.** Judging by the site's marks. A cursor beyond them looks the same as a site that is out of date, and a site's word must not stop an upper node.
