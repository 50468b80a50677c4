# L53: after a restore and a power cut, numbers are used twice and blocks come with another user's bytes

**Status:** mended

**With the [ledger](../ledger.md).** A ledger from before a run is stale, so the upper node exits until `ranpool pool adopt`, which pages. A user's name includes the run in which it attached, so the late holders' blocks come by `recovered`, and never in another user's stream. What the application had synced after its backup is gone. If the backup knows nothing of those users, no gap names them, and only `ledgers_behind` does. `faults.backup_is_restored_*_the_holders_start_late` play it. The rest of this file describes 0.6.0.

**Found by** a model that restored backups under 0.4.0, on real processes (`backup_reuses_numbers`).

**How it showed.** The site's places had moved on one generation since the backup. After a power cut its holders started a little after the other nodes. About 865 numbers were acknowledged twice, 61 to 63 blocks were delivered with the earlier user's bytes, and about 800 of that user's were in no gap.

**Cause.** Orphans are set aside with no proof, and the new users took the generation after the cursor's. That is unused only if the cursors are the newest. Only a block's holders knew how far the application had got, and only in memory.

**Fix.** Every server is told. A `Vouch` has the site's `Progress`: sums over its places of what the application has synced, and the highest generation. It is sent at each synced end, and saved in `DIR/NODE.progress`. A census brings it back.
If the cursors give less, the application has gone back. Each generation that a place may have reached then becomes an orphan in turn. Each is set aside or ended with proof, gets what the servers still hold, and ends with a gap. New users start after the last of them. [L54](L54-backup-after-a-rolling-restart.md) and [L55](L55-backup-with-users-aside.md) use the same witness.

A server with a new disk is no witness. If the application has synced anything of the site and no server that answers knows of that, nobody is set aside: the site waits until a silent server is back or removed.

**What is left.** A server that was away for all the time since the backup is a witness that knows nothing. Beside only such servers, the nodes that run are just as they would be with no restore. So they are if the backup is from before the site's first block, or is empty, and all that answer have new disks.
To tell, the servers that must save a new generation and those that must answer after a restart would have to overlap. With four domains or more, either half may have to serve alone (P31), so they cannot. After a restore, start the servers first.

**Test.** `faults.backup_is_restored_after_a_power_cut_and_the_holders_start_late`.
`faults.backup_is_restored_beside_servers_with_new_disks_and_the_holders_start_late` has the new disks. `backup_is_restored_beside_servers_that_were_off_since_and_the_holders_start_late` shows what is left, and is marked as open.

**Cost.** 28 bytes in each `Vouch` and `Holding`, and a `Vouch` to each server for each user that ends. A server syncs a file of one line a site at most 10 times a second while users end, and otherwise once in 10 s. A stop waits 0.1 s at most for that (`faults.server_stops_while_its_disk_does_not_sync`).
After a restore, a place may be told of a gap and an end for users that only other places have had. If it has no room to set them all aside, its site waits for the silent servers.
So does a rebooted site beside a restarted upper node, with no restore, if every server that answers has a new disk. A place's very first block costs a `Vouch` to each server, if it is the site's first.

**Tried.** On paper only. A generation drawn from the time is fresh only while users leave more slowly than it runs, and 28 bits do not last for both. The generations that it skips could not be set aside, so what the late servers hold of them would be dropped, or named in a false gap at every such start.
