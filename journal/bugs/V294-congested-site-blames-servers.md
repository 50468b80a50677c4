# V294: a site whose own link is congested calls healthy servers sick

**Status:** open

**Found by** a model that tested what it had not written.

**How it shows.** A live site's link was shaped to less than its samples need, in time stretched 20 times. In four runs of about 60 exams, it found one of its four healthy servers sick 1 to 8 times. The log and `RanpoolServerSick` then name the wrong host. Most of its attempts were missed anyway.
With a tenth of its packets lost at random, none of 79 exams did so.

**Cause.** It is traced only in part. The servers of the pair lose or delay far more pings than the others, so the pings do not share their fate on the site's own link.
Under a policer on a virtual link it happened 7 and 9 times, and never with segmentation offload off. So there a ping is probably lost with the train that it ends. The shaper shows it either way.

**Tried.** Sending each round's pings from a random first server changed nothing: 2 and 3 times under the shaper, and 8 and 8 under the policer.

**Test.** `faults.site_with_a_congested_link_blames_no_server` is marked.
