# W1310: a site gives up blocks that its MAC still resends

**Status:** open. The part that was new in 0.7.1 is mended.

**Found by** a model that repeated the record check on a2936ff2.

**How it showed.** In 2 of 30 runs in stretched time, 60 and 46 PDUs that the MAC took for good got errors. One run also had seven gaps of blocks that the MAC had not given up. No acknowledged block was lost. Replays of the two seeds had 15 and 25 such errors.

**Cause.** Both had `pool.held_mb: 0.2`, and a MAC that drops some blocks without a word and does not resend its oldest first. With memory full, only a UE's oldest block is admitted. The MAC kept offering later ones, so the oldest went unscheduled until the site gave it up.

- In one replay that took 40 uplink slots, because of the fix of [H1200](H1200-patience-counts-only-uplink-slots.md). The MAC came back to those blocks after about 50 to 100.
- The other had only FDD, and the blocks had gone unscheduled for 256 to 1,700 slots. 0.7.0 has the same rule.

**Fix.** The patience is 200 uplink slots again. The error now says that the site has given the block up, and names `will_resend`.

**Why the rest stays.** Take two MACs that offer the same PDUs while memory is full. One has dropped the older block, and the other will resend it once the later ones have passed. Only letting those pass would tell them apart, and up to 63 a UE do not fit the memory that the operator has allowed. Waiting stops both users for ever, with acknowledged blocks behind the hole. `will_resend` is how a MAC tells the site which it is.

**Test.** `fapi.OwnMac.OnlyItsOwnCarriersUplinkSlotsTakeAPduOrCountAgainstABlock`, as in 0.7.0, and `AMacThatResendsABlockTooLateIsToldThatTheSiteGaveItUp`. `AMacThatInsistsOnALaterBlockWhileMemoryIsFullMayStillResendTheOlder` is marked.

**Cost.** H1200 is open again.

**A second model's verdict: the proof holds** while memory has no room for the later blocks. 0.7.0 promises the first MAC its gap after 200 slots, so the site may not wait for the second.
