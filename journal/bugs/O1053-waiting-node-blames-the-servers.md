# O1053: after a power cut, an upper node said that it heard no server

**Status:** mended

**Found by** a model that tested an upper node with no site. It shows with sites too.

**How it showed.** While no site ran, `/readyz` said "it hears no server" beside the true cause, though all servers were up.

**Cause.** A sender is listed as heard only once it has the time, and no server has that before a site runs.

**Fix.** A node that waits for the time does not name the servers.

**Test.** `faults.upper_node_blames_no_server_while_all_wait_for_a_site_to_tell_the_time`. `faults.upper_node_whose_site_has_moved_is_ready_after_a_power_cut` shows that the wait ends.
