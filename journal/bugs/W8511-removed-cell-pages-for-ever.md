# W8511: a removed cell pages for ever

**Status:** mended

**Found by** a model that watched 0.8.0 with a real Prometheus.

**How it showed.** A jammed cell was removed with `pool apply`. `RanpoolCellDecodesNothing` still stood 190 s later.

**Cause.** Only an ACK on that carrier cleared its flag.

**Fix.** What the site has seen of a carrier ends when its cell's id changes.

**Test.** `faults.removed_cell_that_decoded_nothing_pages_no_more`.

**Cost.** None.

**A wrong guess.** The first fix read the ids from the node's own settings. Those keep a removed cell, for the blocks that are still under way.
