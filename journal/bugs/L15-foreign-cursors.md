# L15: another run's cursors make the pool drop new blocks as duplicates

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`foreign_cursors_drop_blocks`).

**How it showed.** 248 of 300 acknowledged blocks were never delivered, with no gap and exit 0. The application now gets `InputError`, and nothing is confirmed.

**Cause.** Nothing tied an application's state to its pool, and cursors were checked only under `ranpool run`.

**Fix.** The record that the application saves now starts with the epoch, and another epoch is refused on any host. State with no record is refused if the node has given one before, and a cursor is beyond what it has handed over.

**Test.** `fapi.SavedState.*`, `faults.application_has_cursors_of_a_longer_run`.

**Cost.** State from before this release has no record, so its first start cannot be checked. [L46](L46-cursors-that-are-too-high.md) deals with what passes this check.

**Tried.** Refusing any cursor beyond the node's own, if the record was saved by its last life. The drill rolls a host back to a snapshot, which looks the same, and must start. So cursors that are altered beside this pool's own record are believed. Also: Judging by the site's marks. A cursor beyond them looks the same as a site that is out of date, and a site's word must not stop an upper node.
