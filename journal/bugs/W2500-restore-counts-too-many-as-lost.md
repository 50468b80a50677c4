# W2500: after a restore, more blocks were counted as lost than were

**Status:** mended

**Found by** a model that recorded real processes for 0.7.1.

**How it showed.** An application went back 0.4 s to a backup, and was adopted as the manual says. Its MAC had given failed blocks up. The application lacked 344 acknowledged blocks, but `lost_blocks_total` and the log said 1,061. With a MAC that gave nothing up, both were 905. The page was deserved.

Another run had three restores, and hardly any blocks that were given up. It counted 3,394 for 2,774.

**Cause.** There are two.

1. A site's mark passes a number that was given up, once the application has synced that. Only the ledger then records it, and the restore takes that entry away.
2. A restore also takes away the gaps that were named since the backup, so they are named and counted again.

**Fix.** Nobody can know the number after a restore, so the pool no longer claims one. While a ledger is behind, its gaps count as `earlier_blocks`, as an empty ledger's did. The page and the gaps remain.

Counting only blocks that a site or server can still vouch for would miss true losses, since they have freed those. Counts of the numbers given up, in the site's memory and in the ledger, would not mend the second cause.

**Test.** `custody.CatchingUp.ARestoreDoesNotCountBlocksThatWereGivenUp`.

**An early `accept` brought it back.** If the page was accepted while the site was cut off, the ledger was no longer behind when the site showed its marks. In a unit test, one lost block and two that were given up then counted as three lost ones, which paged again. So it was with a crash of the site meanwhile, and with a restart of the upper node.

The operator's word covers what came before it, so the gaps of the users that the adoption ended are earlier ones too. The ledger already shows who those are. Until it issues the first warrant after the adoption, they are all its users. While that warrant stands, they are those below the base. The tests are `custody.AcceptedEarly.*`, and two of them show that later users' losses still count and page.

Two other signs were rejected, by reading. The slot of the `accept` moves with each later one, and a gap has no slot. The warrant of the user's first run is reset when that run is sealed, so a later user could pass for an earlier one.

One case is left, and errs towards a page. If that first warrant is withdrawn or replaced before the servers have answered for the old users, their gaps count as lost. To tell them apart then, the ledger would have to store a generation.

A block that the old run has had acknowledged since the adoption counts as an earlier one too, if it is lost. That was thought to be silent, and is not: it takes the site's memory and two failure domains, so `RanpoolLossNotRuledOut` fires. `custody.CatchingUp.ALossOfABlockThatWasAcknowledgedAfterAnAdoptionPagesAfterItsAccept` shows that.

**The late ends in that run are no bug.** One site's users ended 0.5 s after the third adoption, and the checker took seven of them for users that should have stayed. An adoption ends a site's users. The site first hands over, for 500 ms at most (`kToHandOver`), and is refused meanwhile.
