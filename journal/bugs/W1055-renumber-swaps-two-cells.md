# W1055: `--renumber` swapped two cells

**Status:** mended

**Found by** a model that followed the changelog's steps on the real programs.

**How it showed.** 0.7.0's `apply --stopped` had put a new cell first, and the pool could not start. With the earlier file and `--renumber`, north's users and waiting blocks became south's.

**Cause.** `--renumber` only cut the stored list of cells short, and matched names against what was left.

**Fix.** If 0.7.0 stored that list, the file's takes its place.

**Test.** `faults.renumber_takes_the_order_of_cells_from_the_file`.
