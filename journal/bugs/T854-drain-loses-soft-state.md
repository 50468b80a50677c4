# T854: a drain can lose soft state

**Status:** mended

**Found by** a model that read what the manual promises against 0.7.0.

**How it showed.** By reading, and then in a staged test. A block failed, both of its servers drained, and its retransmission had nothing to combine with.

**Cause.** The first guess was that the site changed both servers at once. It does not. But a new member fetches only the soft state that a plan names, and the site let the last old one go after a round of HARQ. A retransmission that waited for longer, as for credit, was never named.

**Fix.** A leaving server sends its new partner whatever no plan has named, at about 16 kB or one block a slot. It then says so, and only then does the site let it go. The site waits no longer than soft state lasts, and not at all for a server that falls silent.

**Test.** `server.FourServers.SoftStateThatNoPlanNamesOutlivesADrainOfBothServers`.

**Cost.** Such a drain takes a few slots longer, and admission does not count those bytes.

**Not built.** Waiting until the soft state has expired needs no message. But that may be a second, and a drain waits for a site for only half of one.
