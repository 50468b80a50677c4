# L46: cursors that are too high are believed, and new blocks are dropped in silence

**Status:** mended, given that storage returns a block and its entry together

**With the [ledger](../ledger.md).** Each entry has a checksum, so an edited cursor stops the upper node with exit 2 before it frees anything. An imported cursor cannot be checked, and is a floor: the blocks below it come by `recovered`. `faults.application_has_*cursors*` and `application_imports_*` play it. The rest of this file describes 0.6.0.

**Found by** a model that checked the replaced test of [L15](L15-foreign-cursors.md), and played its first workload again on real processes.

**How it showed.** An application came back with each cursor 5,000 too high. The upper node ran on with no error and no alarm, and acknowledged blocks were not delivered.

**Cause.** A cursor was believed on the application's word. Only the epoch in its record tells another run's state, so another run's cursors passed beside this pool's record, or with none. A site that met such a cursor at its start took its own memory for an old copy, and one in a later generation for the work of a replacement.

**Fix.** A cursor beyond what its site has sent needs a second witness. Without one, the site keeps its samples and serves nobody (`Disowned`), and the upper node raises `cursors_disowned` and the alarm for a loss. With the right cursors, every block comes. These are the witnesses:

| the cursor is right because | shown by |
| --- | --- |
| the site's memory is old | a number beyond it that a server has held, or the upper node has seen; or the site's files, which were written back ([L31](L31-old-state-trusted.md)) |
| its users were ended, as it was replaced or removed | the application's record, which now has when each site's users last became orphans. The site keeps that time from its last `Welcome`. 0.4.0 noted none, so a site that has ever been removed or added believes its first `Welcome` after the upgrade |

A site that keeps no block has nothing to lose, and takes new numbers.

The upper node confirms nothing below its first cursor until the site or a server has shown a number that high, so the servers keep their copies too. A site that has rebooted cannot disown anything. Its users are not ended while two intact servers in service hold blocks below a cursor that no server knows, and one of them took part in the last one's ACK ([H61](H61-right-cursors-disowned.md)).
That check first let a cursor be 64 blocks out, since only the site knew whether its MAC had given those up. A model that retested it lost 60 to 74 blocks in silence that way. Now the upper node tells servers of two domains (`Passing`), and names the gap only once they have echoed it. So one block too many shows.

**What no node can tell.** A cursor is only a number, so in these cases every node is in the very state that a right cursor would have left:
- The cursor is too high, but not beyond the site's mark, and no other place gives the application away. A life of the upper node that nobody heard could have delivered and synced exactly those blocks, and died before it confirmed one. Withholding marks from a silent upper node would narrow that to its last moments, at the price of holding acknowledged blocks back in a one-way cut.
- The site has rebooted, and the servers cannot bear witness, as after a power cut: a spool holds blocks that were delivered long ago. If two domains have failed, the users' ends raise the alarm for a loss anyway.
- The site has rebooted, and the cursor is at a later user's first block. Only the site knew whether its user had left. Telling the servers first would cost a round trip for each user that leaves, and catch only a wrong cursor whose count is exactly 0.
- The site has rebooted, and since its last reboot its MAC gave blocks up while the servers could not be told.
- The site's files are in doubt too, as a restored site's are.

In each, the application has broken its side: it did not return the cursors that it saved.

**Test.** `tests/faults/test_application_cursors.py`: longer cursors, and those of later users, with a site that runs, restarts or reboots. Each then loses the site's memory, puts the cursors right and expects every block. `custody.ApartFromItsCursors.*` has each witness.
`faults.application_has_slightly_longer_cursors_as_its_site_reboots` and `custody.CatchingUp.ACursorPassesGivenUpBlocks*` have the given-up blocks. `faults.application_has_longer_cursors_that_its_blocks_have_reached` shows what is left, and is marked as open.

**Cost.** The record changes at each reboot or removal of a site, and has 11 more bytes for such a site. A server answers a census for every place that it has served. Copies whose confirmation was lost with the upper node stay until their site is back or removed.
Protocol 8. A given-up block's gap waits for a round trip to the site's pair, or after 4 ms to any servers of two domains. In a pool of two, one server is enough. After 20 ms it waits no more ([H72](H72-given-up-blocks-wait-for-servers.md)).
A site whose disk is rolled back below its file system, while the upper node and all servers restart, is refused with the same alarm until its `node-state` is removed.

**Tried.** L15's first fix refused the first state, and with it a host that was rolled back to a snapshot, which must start. Taking the map's dates as the witness of an end left a replaced site out for good, once everybody had restarted (`custody.ReplacementSearch`, seed 21).
On paper only: generations drawn from the pool's time. Another run's cursor would then seldom be in the site's generation, but could still be above it, so the witnesses are needed all the same. And an application that has gone back is told of an end for each generation between.
Also on paper: a bound on the cursors in the application's record. It would show every cursor that is too high, but only if it were saved before each slot's deliveries, and programs that follow 0.5.0 sync each record at once.
