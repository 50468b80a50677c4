# L63: an upper node vouches for a server that it has not heard since its absence

**Status:** mended

**Found by** a model that played the fault tests again after a CI run that passed. L49's fix made it likely, and no release has that.

**How it showed.** `faults.replaced_server_returns_to_an_upper_node_that_never_heard_the_other` lost 143 to 176 blocks in silence, in 14 of 112 plays. 0.4.0 held in 84 of 84.

**Cause.** The upper node notes a server's absence only when it hears it again. A site's new start now sends a `Vouch` at once, which could reach a returning server first. That renewed a vouch which its absence had made lapse ([L20](L20-replaced-server-vouches.md)).

**Fix.** A server that has been silent for 100 ms is not vouched for.

**Test.** That one, which shows the bug in about one play of eight.

**Cost.** None measured.
