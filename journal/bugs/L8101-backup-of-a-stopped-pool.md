# L8101: a backup of a stopped pool and its store resumes with no page

**Status:** mended

**Found by** a model that followed the manual's procedures on 0.8.0.

**How it showed.** The application and etcd were backed up while the pool was stopped. It served on, lost power, and both were restored. After `advance` and `adopt` it served with 218 to 325 acknowledged blocks gone, and no alert.

**Cause.** The ledger had no open run, so [the inquiry](../inquiry.md) took the store for its proof. A site that had lost its memory also passed for one, since it speaks for all of no runs.

**Fix.** `advance` marks each turn as restored. Under that mark, or an `adopt`, the store is no proof. The site is one only if its memory goes on from the ledger's last run. With no proof, the ledger notes that there may have been runs that it does not know, and pages until `accept`. It notes that before its next turn, which takes the mark away. An upper node that ran through the restore takes that turn at once.

**Two ways round the first fix.** A model that tested it lost about 1,400 blocks with no page in each. An emptied store had no turn for `advance` to mark, so it now marks every site. And an `accept` inside the restored store settled the ledger's last open run, which then passed for a proof. So after a restore the ledger always notes the runs that it may not know, which gives the page a new name. `faults.backup_of_a_stopped_pool_beside_an_emptied_store_pages` and `faults.backup_of_a_store_with_an_accept_pages` fail without these.

A further model found a third way. If the accepted page was itself of an earlier restore, it kept its name, and about 310 blocks went with no page. So `advance` now always drops an `accept` that waits in the store. `faults.backup_of_a_store_with_an_accept_of_an_earlier_restore_pages` shows that.

**A wrong turn.** A ledger that is ahead of the store was first taken for restored by itself, with no command. Two fault tests then failed, rightly: every emptied store paged, and one page never cleared.

**Test.** `upper.BackupOfAStoppedPool.*`, `faults.backup_of_a_stopped_pool_and_its_store_pages`, and `NO_ENDED_PROOF` in the model.

**Cost.** If only the store of a stopped pool was restored or emptied, each site pages once after `advance`. No node can tell that from a restore of both. So it is after a needless `adopt` in such a pool. The store's turns gain the key `restored`.

**What is left.** An upper node that starts on both backups before either command was given cannot know of the restore. Nor does a ledger page that is from before its site's first run, since every spare site has such a ledger. It pages if the site or a server remembers anything.

**Rejected.** To use the adoption would end all users, and would not cover an operator who gives only `advance`.
