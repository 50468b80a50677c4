# V294: a site whose own link is congested calls healthy servers sick

**Status:** mended

**Found by** a model that tested what it had not written.

**How it shows.** A live site's link was shaped to less than its samples need, in time stretched 20 times. In four runs of about 60 exams, it found one of its four healthy servers sick 1 to 8 times. The log and `RanpoolServerSick` then name the wrong host. Most of its attempts were missed anyway.
With a tenth of its packets lost at random, none of 79 exams did so.

**Cause.** A ping to a server of the pair could end a train of samples, and a host's queue drops a train whole. Pings to the other two went alone. Under a policer on a virtual link it happened 7 and 9 times, and never with segmentation offload off.
Also, each round's pings left in one order, so a policer that cut a round short always took the same server's.

**Tried.** Sending each round's pings from a random first server changed nothing by itself: 2 and 3 times under the shaper, and 8 and 8 under the policer.

**Fix.** A ping and its answer each have a datagram to themselves, which joins no train. The order of a round rotates.

**Test.** `faults.site_with_a_congested_link_blames_no_server`, `Trains.NeitherEndNorStartWithAPing` and `Exam.BlamesNobodyForAPolicerThatCutsRoundsShort`.
