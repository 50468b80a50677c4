# H40: one site whose clock is slewed moves the whole pool ahead for good

**Status:** mended

**Found by** a model, which tested this round's fixes on real processes, with time stretched.

**How it showed.** One site of three started with its host 0.15 s behind, and took the pool's time. Its host then slewed the error away at 83,333 ppm, chrony's default limit. The site had almost no service meanwhile. Each time that it got 60 ms ahead, all nodes jumped to it, and the pool ended 122 ms ahead. The same error costs nothing if a step mends it.

**Cause.** A slew moves `CLOCK_BOOTTIME` too, and so the node's clock: by 1.7 ms between two rounds of pings. `follow_majority` let a site step only if two rounds agreed within 200 us. So it drifted on until it was 60 ms ahead, and `on_pong` joins any one peer that is.

**Fix.** `live/slew_watch.cpp`. A node that is over 10 ms from its host's time compares the host's clock with `CLOCK_MONOTONIC_RAW` once a slot, and takes out any slew of over 0.2%. It is shown the slew as one step when that is over, and logs it.
A site whose host was right and slews away goes with it for 20 ms, as it would with a step. Then it takes its servers' time, since two rounds now need agree only within an eighth of the offset.
The slewed rate may be the true one, or that of all hosts. So a node goes with its host for the rest of a slew once its peers have put back over half of what it took out, or it has taken out 250 ms more than its host's error.

**Test.** `faults.one_site_slews_to_the_true_time`, `site_is_served_while_it_slews_back_to_the_true_time`, `site_slews_away_from_the_true_time` and `only_site_slews_to_the_true_time`. They slew in small steps of both clocks. `site_whose_host_is_ahead_leaves_a_wrong_raw_clock` and `site_whose_host_is_behind_leaves_a_wrong_raw_clock` have all hosts gain on their raw clocks. The bound of 250 ms has no test, since it takes a minute to show. By hand, with time stretched, the only site of a pool ended 0.307 s from its host, from 0.03 s, after all hosts had gained 0.38 s. Without the bound it was 0.334 s.

**Cost.** Twelve readings of a clock once a slot, in such a node. If its raw clock is wrong, it is late until its peers have first corrected it, and a pool with one site may drift by 250 ms more than that host's error. A site whose host slews further away than that is badly served for the rest of the slew.

**Tried.** At first the bound was 250 us. An office that followed its sites by 3 ms then stayed behind when all hosts slewed together, and half of the downlink was blank (`faults.all_hosts_slew_together_with_the_office_a_little_out`). Riding on the raw clock always was rejected: PTP corrects the oscillator by slewing, and some virtual machines' raw clocks are out by several percent.
The first fix took out every slew, for ever. A model then found that a site 0.15 s off its host's time, with raw clocks 2% out, had 1,122 blocks acknowledged where 0.4.0 had 2,428 (time stretched). Taking out only slews towards the node's time would not do: peers put them back, so they never end.
