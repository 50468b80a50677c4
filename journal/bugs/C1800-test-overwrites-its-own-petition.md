# C1800: a test overwrote its own petition

**Status:** mended

**Found by** CI, which refused a submission for it.

**How it showed.** `faults.revocation_ends_what_a_faulty_du_has_raised` waited 60 s in vain for "it has raised all that it may". Of 40 more runs, one failed so and one took 41 s in place of 7.

**Cause.** The test was wrong. A server keeps only each sender's last petition, and wakes its follower at most once in 20 ms. Each round sent a petition that must be refused, and then one that must be granted. The first woke the follower. The second woke nobody, and the next round's first replaced it. So the test passed only if the follower woke late, as it does on a busy machine, or if a round was slow. A real DU repeats one petition until it is granted, and is not affected.

**Fix.** The test waits until each server has refused the first petition and its census, which it did not check before. It then repeats only the second.

**Test.** That test. With 4 ms more between the petitions, on quiet CPUs, the old one did not get past that step in 10 s, six times of six, and the new one passed six times of six. With 18 plays on 8 CPUs, the same gap showed nothing.

**Cost.** None.

**A second model's verdict, by reading: stricter.** Each server still gets the same two censuses and petitions, and all later steps and limits are unchanged. The petition that must be refused now comes once and is known to have been read. Before, it came in each round and could be overwritten unread.
