# O3000: `ranpool pool status` shows dead nodes like living ones

**Status:** mended

**Found by** a model that ran a pool from the manual, and lost a rack.

**How it showed.** The command said `servers in 0-6` with three of them dead.

**Cause.** It printed only the map, which says who should run.

**Fix.** It asks the `/healthz` of every node that is not out, 256 at a time and for one second, and prints who is answering, stuck or silent. It does so while the store is away too. A TCP connection alone would not do, since the kernel takes one for a paused process.

**Test.** `tests/faults/test_status.py`.

**Cost.** A second, if a host is dead or a node is paused. A node with `--no-metrics` counts as silent, and the line says so.
