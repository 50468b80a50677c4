# H34: while its upper node is away, a site stops serving after a jump of the clock or a blip

**Status:** open

**Found by** a model, on real processes, while it tried the fixes of L2, L21 and L39.

**How it showed.** No ACK until the upper node was back.

**Cause.** A site joins again after 100 ms of silence, and a jump passed for one.

**Fix.** A jump no longer does (L41). A real silence of 100 ms still does, as does a call back after a drain: the site may have been replaced or removed meanwhile, and only its upper node knows (L2, L3).

**Test.** `faults.jump_of_the_pools_clock_is_no_absence`. `faults.site_is_cut_off_for_a_moment_while_its_upper_node_is_away` is marked as open.

**Cost.** None.

**Tried.** On paper: taking the word of servers that have known the site throughout. A replacement may have used other servers, so that would bring L2 back.
