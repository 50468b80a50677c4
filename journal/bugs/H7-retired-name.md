# H7: once a removed server's name is deleted, no node can start

**Status:** open

**Found by** two models, which tested the operator's commands and reviewed the code of 0.3.0.

**How it showed.** Each node that restarted, and `pool status`, exited with 2 and "cannot resolve".

**Cause.** `live/address_book.cpp` resolves every name as it parses, before the map is read, and any failure is fatal.

**Fix.** None yet. Suggested: only a node's own name must resolve, with the others' last addresses kept. Map commands resolve nothing that they do not need.

**Test.** `faults.nodes_restart_without_a_removed_servers_name` and `map_commands_work_without_a_removed_servers_name`.
