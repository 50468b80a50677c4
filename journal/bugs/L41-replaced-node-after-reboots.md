# L41: a replaced node takes over once a peer has rebooted

**Status:** mended

**Found by** a model, on real processes, while it tried the fixes of L2, L21 and L39.

**How it showed.** The old node served, about 1,400 blocks went to the old application, and the replacement stopped.

**Cause.** A peer dated its first hearing of the replacement by a clock that was unset, or that jumped later.

**Fix.** Spans are measured on a clock that nobody steps. A further condition that came with it caused [L48](L48-replaced-node-returns-with-its-rack.md), and is gone.

**Test.** `faults.replaced_site_returns_after_its_peers_have_rebooted`, and `incarnations.EveryKind/Replaced.*`.

**Cost.** None.
