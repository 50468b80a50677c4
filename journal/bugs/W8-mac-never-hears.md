# W8: a MAC never hears an end or an ACK if it fails at that instant, and hears ACKs late after a pause

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`ue_ended_never_repeated`).

**How it showed.** A place stayed empty for good. In a recorded load, 123 ACKs were told after their deadline.

**Cause.** An end was committed before it was told, and never repeated. An ACK counted from its arrival at the host.

**Fix.** A place stays marked as ended until `ue_ended` has returned, and the next life tells it again. A real MAC gets `kMissed` for an ACK that the site reads after the deadline. A MAC that has kept its UEs takes its open PDUs as missed, and gets `kPass` when it schedules one that had passed. One that has forgotten them has nobody left to tell.

**Test.** `fapi.OwnMac.AnEndThatTheMacFailedInIsToldAgain`, `ru.Latch.ARealMacIsNotToldOfAnAckAfterItsDeadline`, `faults.mac_dies_as_it_hears_of_an_end`, `faults.mac_dies_as_it_hears_of_an_ack`, `faults.site_is_paused_between_two_acks`.

**Cost.** A stalled site retransmits blocks whose ACKs were waiting for it. `ue_ended` may come twice across a crash.
