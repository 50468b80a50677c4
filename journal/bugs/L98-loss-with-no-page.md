# L98: blocks whose every copy is gone can be lost with no page

**Status:** open

**Found by** the search (`--kinds ledger`), in 5 of about 76,000 schedules.

**How it showed.** From 1 to 13 acknowledged blocks were not with the application at the end, and nothing paged (simulated). No copy of them was left.
In four schedules a replaced site has the address again, and within milliseconds the upper node stops or is replaced. In three of those the site and two servers then lose their memory. In the fifth the application is restored, and later the site, two servers and the upper node reboot together.

**Cause.** Not established. The guess for the four is that the returning run, which was settled, acknowledges blocks before the ledger has recorded it again. That would be a replaced node whose copies die before it is reconnected, which the design assumes away. The fifth has not been looked into.

**Test.** `search.Search.EveryLossAroundAReturningSitePages` is marked, and plays `tests/search/open/silent-loss-*.yaml`.
