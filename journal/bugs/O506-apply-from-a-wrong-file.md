# O506: `apply` takes a file that is out of date, or a folder that was edited

**Status:** mended

**Found by** a model that made an operator's slips with `apply`.

**How it showed.** An older copy took another's change back. A first change from an edited folder cut every node off the map. A sheet without its last site, and with a new one, made a running site the new one.

**Cause.** A file describes the whole pool, and was compared with too little.

**Fix.** The store remembers which file made each of the last 2,048 changes of cells, and another file takes one back only with `--undo`. The folder's `pool.yaml` must be the pool's. A site in service keeps its name.

The first fix took a change of an added cell's kind for its removal, and refused it.

**Test.** `faults.another_kind_for_an_added_cell_undoes_nothing`, `faults.apply_from_an_older_copy_undoes_nothing`, `faults.apply_from_a_folder_that_was_edited_is_refused` and `faults.site_in_service_does_not_become_another`.

**Cost.** A site must be drained to get another name. A file is known by its host and path, so an old copy under the newer one's path is taken. Its changes are printed.
