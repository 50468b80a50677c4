# L502: removing a carrier strands acknowledged blocks

**Status:** mended

**Found by** a model that removed a carrier whose phones still had open blocks.

**How it showed.** Acknowledged blocks behind an open one never came. Nothing paged, and the site could not drain.

**Cause.** Open blocks were given up by a count of their carrier's uplink slots, and a removed carrier has none.

**Fix.** The site releases a removed cell's UEs, which gives up their open blocks. It does so at a start too, for a cell that 0.7.0 removed.

**Test.** `faults.blocks_behind_open_ones_of_a_removed_cell_are_delivered`.

**Cost.** None.
