# O1054: an upgrade without the drain paged, though nothing was lost

**Status:** explained. The page is right, and the changelog lacked the step

**Found by** a model that tested the upgrade from 0.7.0.

**How it showed.** `RanpoolLossNotRuledOut` fired if 0.7.0's servers or its upper node had stopped before the sites, so that those could not stop cleanly. It did not if all stopped at once, nor in either order from 0.7.1 to 0.7.1. Each was run once.

**Cause.** By reading: a site vouches for an unfinished run only if its state has an age, which shows that no older copy was put back ([L406](L406-old-state-serves-at-once.md)). 0.7.0 kept none. All servers have restarted too, so nobody can rule out a loss.

**Fix.** The changelog now repeats the manual's step. To trust a state with no age would bring L406 back.
