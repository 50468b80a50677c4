# H72: given-up blocks stop a site while its upper node reaches only one domain

**Status:** mended

**Found by** a model that retested [L46](L46-cursors-that-are-too-high.md)'s fix on real processes. No release had it.

**How it showed.** The upper node was cut from two servers of three, and the MAC gave blocks up. The site had no ACK until the cut healed, in 3 plays of 3.

**Cause.** Each gap waited without limit for servers of two domains to know of it.

**Fix.** After 20 ms the upper node notes in the application's record that the site has gaps that no server knows, and names them at once from then on. The note goes when the site next starts with new users.

**Test.** `faults.mac_gives_blocks_up_while_the_upper_node_reaches_one_domain`, and `custody.CatchingUp.IfNoServerCanBeToldOfGivenUpBlocksTheRecordIsInstead`.

**Cost.** While the note stands, the servers cannot show a cursor of that site to be too high after its reboot. It is one new bit in the record.
