# When an upper node fails with one site

**Problem.** A node that could not take a site tried again only when the site's turn changed. With a dead holder that never happened (H704), and with a healthy one it happened at once (H705). A fault of the node's own site ended the node (H706), and a hang moved nothing (H709).

**Choice.** Every such fault gives up that one site, and time ends every refusal. A try fences the holder, so the pause depends on whether anybody serves.

| The site is | The node tries again after |
| --- | --- |
| given up, or its holder is silent | 250 ms, doubling to 2 s |
| served by another node | 4 s, doubling to 512 s |
| named by a new `adopt`, or the map has changed | no pause |

A site that is given up keeps its node in the store, with boot 0. So `adopt` and `status` still find it there, and the stored form is as before. A stall counts after 3 s. That doubles at each one, and has no bound after the seventh, so a restore that is slow everywhere gets done.

## Options

| Option | Why not |
| --- | --- |
| Probe the storage before the claim | A `restore` that throws shows only after the claim, since no receiver may be called before it |
| Make the whole node unfit while a sync hangs | One site's hung folder would move all sites from node to node |
| Never end the node | A start without the volume should still exit, as it does without shared storage |
| Keep the page through the try that follows an `adopt` | It was built. The search's operator then adopted again and again (H712) |

Only the last was built.

## Waits that stay

- **A node that has never started keeps its sites.** It may have storage of its own, and a ledger that another node began would make that one stale. `ranpool pool move` is the operator's word that it has none.
- **Nothing is taken over while the store is away.** Without the turn, a backup looks like the latest ledger.
- **A revoked site's last blocks wait for a new key or its removal.** Only the site knows which ACKs it heard, and its word can no longer be trusted. It looks like a site that is cut off and will return. To deliver those blocks in doubt would end users who may go on. The servers keep them meanwhile.
- **A drained or rebooted site waits for its upper node.** If it served unheard and then died with both holders, the ledger would look as if it had stayed sealed, and the loss would be silent.
- **A block that the MAC drops without a word is given up after 200 uplink slots,** which is 0.5 s with one uplink slot in five. To count all slots would shorten that, but would give up the blocks of a MAC that resends within the documented 200. The wait is bounded, and `Ues::give_up` avoids it.
