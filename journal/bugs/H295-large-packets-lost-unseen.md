# H295: a site stays with a server that loses only large packets

**Status:** open

**Found by** a model that tested what it had not written.

**How it shows.** A live server lost a tenth of its packets of over 1,000 bytes, both ways. In two runs of 0.6 s of stretched air time, about 3% of the site's attempts were missed, and about 260 downlink slots were blank. None of 66 exams found the server sick.
Bit errors on a bad cable hit large packets most, so this is a likely kind of fault.

**Cause.** An exam's pings are small. Full ones were not tried, and would take more of the link.

**Test.** `faults.site_leaves_a_server_that_loses_only_large_packets` is marked. It loses only what the server sends, and showed the bug in 7 of 10 plays on a loaded host. A server that loses all of its large packets was found sick in each of 12 runs.
