# L50: an outage still gives up blocks of a MAC that does not resend the oldest first

**Status:** open

**Found by** a model that retested L47's fix on real processes, with time stretched 10 times.

**How it showed.** A MAC resent every block until it passed, the lowest HARQ process first. In five outages of 0.2 s, 6 and 10 unacknowledged blocks of one UE were given up, and 4 of two UEs. None was with eight UEs, or with outages of 0.05 s. The application was told of each.

**Cause.** By reading `FapiMac::on_outcome`: an outage halts the count only if the block that was refused or missed is at its UE's mark. Here a later block takes the UE's one PDU in every request, so the older ones seem passed over. `fapi.h` says that an outage halts the count.

**Fix.** None. Such a MAC must override `will_resend`.

**Test.** `faults.mac_resends_by_harq_process_through_an_outage`, marked as open.

**Cost.** None.
