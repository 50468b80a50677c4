# H7001: a MAC that insists on later blocks can fill its site's memory for good

**Status:** open

**Found by** a model, while it mended [H7000](H7000-mac-insists-on-a-later-block.md).

**How it shows.** A MAC never offers a user's oldest open block while a later one is refused, and never gives up either. If the samples of the blocks that it sends first fill `radio.kept_mb`, only blocks at their marks may go, and it offers none. The site's acknowledged blocks wait, and nothing is lost. It ends when the MAC resends or gives up the oldest block, or releases the user.

**Cause.** Each acknowledged block needs its third copy until it is delivered, and that memory has a fixed size. No rule of admission helps once the blocks that must go before the oldest do not fit. Unlike a server, a site has no reserve beyond its setting.

**Test.** `custody.InsistingMacOfASmallSite.GetsItsAcknowledgedBlocksDelivered` is marked. It has 256 kB, where the default is 16 MB for each carrier and stream.

**A fix** would have `Ues::may_start` say no before a site's open blocks outgrow its memory. That changes what every MAC sees under overload, and was not tried.
