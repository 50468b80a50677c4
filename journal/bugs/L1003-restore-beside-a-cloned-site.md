# L1003: a restored application loses a cloned site's blocks with no page

**Status:** mended

**Found by** the search, at `ledger` seed 81035258.

**How it showed.** A site runs on a second host from a copy of its state, and a server is cut off. The application is restored from a backup that is 35 ms old, and the site's first host comes back 7 ms later. Three blocks are lost with no page. Twelve other seeds of that schedule pass.

**Cause.** Three checks can show that a ledger has gone back, and a debugger showed each to miss it. The backup lacks blocks 8 and 9 of generation 1, and the clone's blocks 0 and 1 of generation 2.

1. The store's turn. The backup is from within the last one, as in [W463](W463-backup-of-the-last-turn-is-restored.md), so the start is not refused.
2. The site's marks. The first host is heard first, and the restored ledger gives generation 2 out again. When the clone later names its own generation 2, `Places::claim` finds that no higher than the ledger's top.
3. The servers' freed copies. A server names only the highest and the last that it has freed of a run, here block 1 of generation 2. The clone still has that block, and it comes again as a late one at 190 ms. No census of this site is judged until the server's cut ends, at 194 ms. By then `Alarm::judge_freed` finds the block listed, and it does not look at the run's earlier ones.

**Fix.** Each reading of a ledger begins [an inquiry](../inquiry.md). It asks the servers what the ledger's last writer had them free, and judges that by the ledger as it was read. A ledger that lacks such a copy is refused. If the server that knows answers only later, the ledger pages, whatever has come again meanwhile.

**Test.** `faults.restore_beside_a_cloned_site_loses_no_block_in_silence` replays `tests/search/open/restore-beside-a-cloned-site.yaml`. `upper.Backup.PagesOnceASilentServerAnswersThoughItsLastBlockHasComeAgain` has the late answer.

**Cost.** As in the inquiry's file.

**Its limit, on paper.** An inquiry ends with its life of the upper node. If both holders are silent for the whole of that life, the next one has only the three checks above.
