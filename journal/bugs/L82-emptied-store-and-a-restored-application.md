# L82: an emptied store passes for whole beside a restored application

**Status:** mended

**Found by** a model that tried the fix of [L76](L76-emptied-store-passes-for-whole.md), on real processes.

**How it showed.** As L76, but the application was restored from before the spares joined. 60 to 67 blocks that lay in two spools were named as lost, in 3 plays of 3. The same model showed L76's snapshot with an earlier removal, and [L80](L80-emptied-store-removes-a-site.md).

**Cause.** Neither the store nor the application's record had the spares, and the store had reached the version that the servers remembered.

**Fix.** The servers tell the upper node who has run. Once the application is known to have gone back, and two domains are harmed, a silent spare that has run is waited for.

**Test.** `faults.spares_are_added_to_an_emptied_store_one_at_a_time_beside_a_restored_application`.

**Cost.** In that state, orphans also wait for a spare that was once started and never added. Start it, or add and remove it.

**Tried.** On paper: a version that rises by one for each node that a command changes. Any three other commands would reach it just as well.
