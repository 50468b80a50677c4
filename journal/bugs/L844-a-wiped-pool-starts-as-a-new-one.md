# L844: a pool that has lost every disk and its store starts as a new one

**Status:** open

**Found by** a model that checked [the proofs](../what-no-pool-can-tell.md).

**How it showed.** On real processes, it served again with no alarm, though acknowledged blocks were gone. 0.6.0 raised one.

**Cause.** An empty store is taken for a first start.

**Fix.** Only for a pool that is past its first day. `ranpool configure` is the operator's word that a pool is new, and that word now lapses: it writes `new_until_ns`, a day after the later of slot 0 and the command. After that time, an upper node with an empty ledger pages if the store has no turn at all. It serves all the same, so a late first start costs one `accept`.

**What is left.** A pool that is wiped before that time, or whose upper node's clock says so, and one whose `network.yaml` lacks the key. `new_until_ns: 0` closes the first, if an upper node first starts before slot 0.

**Test.** `faults.pool_that_loses_every_disk_after_its_first_day_pages`, and `faults.nodes_that_first_start_after_the_pools_first_day_do_not_page` against false pages. `faults.all_disks_are_lost_together_with_the_store` wipes a pool within seconds, and stays marked.

**Why the rest needs another first start.** In history A the operator configures a pool, waits a minute, copies the folder and starts the nodes. In B the pool serves for that minute and is wiped, and the operator copies the same folder and starts the nodes. Every file and clock is the same. So B can page only if the documented first start pages, or takes a further command.

**Rejected on paper.**

| Option | Why not |
| --- | --- |
| A token that `configure` writes, and the first start uses up | The operator's copy of the folder brings it back |
| A token in the store | `configure` runs before `etcd.yaml` exists, and a file store is copied with the folder |
| A new command before each first start | It would close all of this, and break every script that starts a pool |
| Take a missing key for a day after slot 0 | A hand-written `epoch_ns` may be years old, so those first starts would page |

**A wrong first version.** Only the first upper node paged, since its turn made the store look used. A model that tested the fix found that. The turn now keeps a mark, which counts for every site that the pool began with (`faults.each_upper_node_of_a_wiped_pool_pages`).
