# L98: blocks whose every copy is gone can be lost with no page

**Status:** mended

**Found by** the search (`--kinds ledger`), in 5 of about 76,000 schedules.

**How it showed.** From 1 to 13 acknowledged blocks were not with the application at the end, and nothing paged (simulated). No copy of them was left.
In four schedules a replaced site has the address again, and within milliseconds the upper node stops or is replaced. In three of those the site and two servers then lose their memory. In the fifth the application is restored, and later the site, two servers and the upper node reboot together.

**Cause.** There were three, found by printing each change of the ledger.

1. In three schedules a settled run got its address back and acknowledged blocks before the ledger had recorded that. Its host and two servers then died. The doubt that this raised was cleared when the replacement's run came back and echoed a new roll.
2. In one the application was restored from before a run whose turn had not reached the store yet, though the store was there. The site had been admitted at the sync.
3. In one an old upper node took a block into its own storage. A server showed that it had freed the block, but its run had sealed by then, and evidence about settled runs was ignored.

**Fix.** When a known run becomes the present one again, the ledger notes an unknown run that only the servers can settle. A site is admitted once the store has its run's turn, or after 100 ms. What servers have freed of a sealed run still counts.

**Test.** `tests/search/fixed/silent-loss-*.yaml`, and `upper.Turns.AFreshRunWaitsAWhileForTheStore` for the second cause, whose schedule no longer loses a block at all.

**Cost.** A site's start after a reboot or a seal takes one more sync and one write to the store.
