# W3706: every saving leaves out the sites' and the upper nodes' hosts

**Status:** mended

**Found by** a model that sized 40 sites as an operator would.

**How it showed.** With `pool.dus`, 8 servers stood against 40 boxes, and the 40 DUs' hosts were not counted. Without it, `sized.yaml` had 10 upper nodes, which neither the answer nor its page named.

**Cause.** The pool's bill had one kind of machine.

**Fix.** Prices, watts and cores count every host, and the answer has `uppers`. [The design note](../sizing-every-host.md) has the choices.

**Test.** `sizing.Prices.AndSavingsCountTheHostsOfSitesAndUpperNodes`.
