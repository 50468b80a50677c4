# H7: once a removed server's name is deleted, no node can start

**Status:** mended

**Found by** two models, which tested the operator's commands and reviewed the code of 0.3.0.

**How it showed.** Each node that restarted, and `pool status`, exited with 2 and "cannot resolve".

**Cause.** `live/address_book.cpp` resolves every name as it parses, before the map is read, and any failure is fatal.

**Fix.** Only a node's own name must resolve. It logs each other one that does not, and looks it up again every two seconds, on a thread that nobody waits for.

**Test.** `faults.nodes_restart_without_a_removed_servers_name`, `map_commands_work_without_a_removed_servers_name` and `name_that_resolves_only_after_the_start_is_found`.

**Cost.** A mistyped name of a peer is a log line, and a line of `--dry-run`, where it was exit 2. More than four names that get no answer at all still are.
