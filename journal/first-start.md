# Only the operator creates a pool

## The problem

A pool that has lost every disk and its store equals one that has never run, bit for bit ([L844](bugs/L844-a-wiped-pool-starts-as-a-new-one.md)). 0.7.1 served in both cases, so acknowledged blocks were gone and nobody was told. The fault test wiped a pool within seconds of its start, and saw service with no alarm.

## Options

| Option | Verdict |
| --- | --- |
| `configure` writes `new_until_ns`, a day ahead, and a later empty start pages | 0.7.1 had it. It missed a wipe on the first day and every hand-written folder. It needed `follows_wipe` in the turn so that the second upper node paged too, and `rule_out_a_wipe` because a host's clock may be wrong ([W1307](bugs/W1307-wrong-clock-pages-at-a-first-start.md)). All three are deleted |
| A token that `configure` writes, and the first start uses up | The operator's copy of the folder brings it back |
| `init` writes "this pool is new" into the store, before the nodes start | It needs no waiting, but a file store is copied with the folder, and an etcd snapshot brings it back too |
| The node shows a mark, and `init` admits that mark | Chosen |
| Use `adopt --empty`, which has marks already | It pages, ends users, and has a second form that admits any storage. A first start must do none of these |

## The design

An empty ledger for a site with no turn writes its random mark into the application's storage, and then into the site's entry in the store. `init` moves it from `waiting_storage` to `admitted_storage`, and the first turn ends both. A wiped ledger has another mark, so no copy of the store admits it. The mark is the storage's and not the node's, so it outlasts a restart, and holds for whichever node has the site when storage is shared.

- **`init` ends only when the store has the turns.** If it ended at the admission, it could admit a stale mark from a copied store, and report success while the node went on waiting.
- **A waiting site holds up no other.** An upper node serves only once all of its ledgers have their turns. Left like that, a restart between `pool apply` and `pool add` would have stopped all of its old sites. Storage that is refused for one site still shows no mark for another.
- **`pool add` admits only a site that was out.** Scripts give `add` after each restart of a drained site. In a wiped store that site is in, so such a script cannot create the pool by accident.
- **`pool apply` admits nothing.** Its new sites are out until `add`. After `apply --stopped` no node runs to show a mark, so it says that `init` is due. The same goes for a new DU, which can start only after `add`.
- **A node that waits reads the store after 1, 2, 4 and so on slots.** Its follower looks only every 0.2 s at a file, and every 0.9 s at etcd, and nodes begin 50 ms before slot 0. A steady 10 ms would have cost a wiped pool of 240 DUs 24,000 reads a second, by calculation.
- **The simulator and `ranpool run` admit any mark in advance.** Their stores are made for one trial. The word takes no further write or sync, so their timing is as before. They do not play the wait, which unit and fault tests do.

## What it does not do

An operator who gives `init` to a wiped pool has said that it is new, and is not paged again. Neither is one who puts the command into a unit. The manual and the alert warn of both.

A pool of 0.7.1 that has served has its turns, and imported cursors are not an empty ledger, so neither needs the command.
