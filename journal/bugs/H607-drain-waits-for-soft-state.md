# H607: a server's drain is slow while most attempts fail

**Status:** mended

**Found by** a model that checked the clients' record of 0.7.0.

**How it showed.** Live, 2 of 7 drains had not ended after 0.8 s. That run was not repeated.

**Cause.** A site left a server only once the other had `caught_up`. One that asks a partner for soft state which that lacks too never has.

**Fix.** The site waits 50 ms at most. The same holds for leaving a sick server.

**Test.** `ru.PairChoice.ADrainingServerIsLeftThoughItsPartnerNeverCatchesUp`.

**Cost.** Such a move may cost some retransmissions.
