# T8504: a rebooted site's backlog blanks the other sites' downlink

**Status:** open

**Found by** a model that tested the limits of 0.8.0.

**How it shows.** An application takes 1 ms for a block, its upper node is away for 0.7 s, and one site reboots meanwhile. Another site's downlink was then 93% blank for 3.4 s, against 1% without the reboot.

**Cause.** `Stream::may_deliver` leaves the blocks of users that have lost their site out of the pace. The servers' answers about such a user are judged as if it had taken all that it can.

**Test.** `faults.rebooted_sites_backlog_leaves_another_sites_downlink_on_the_air` is marked.

**No fix was tried.** It would pace those blocks too, and judge a census only once their streams have taken what waits.
