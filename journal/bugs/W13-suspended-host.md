# W13: a site whose host was suspended airs stale slots

**Status:** mended

**Found by** a model, on the real programs with a mock of the host's clocks (`suspended_site_airs_stale`).

**How it showed.** In 5 pauses of 0.1 s, 11 slots aired over 100 ms after their end.

**Cause.** The pool's time rode on `CLOCK_MONOTONIC`, which stands while a host is suspended. In a virtual machine that is paused, `CLOCK_BOOTTIME` stands too, and only the real-time clock is set afterwards. The site took that for a step of the host's clock, and ran on until a peer corrected it.

**Fix.** The time rides on `CLOCK_BOOTTIME`. Before each carrier airs, the gate asks for the latest that the time may be. That includes any step ahead of the host's clock, from the instant that it shows.
A step that the site does not follow is ruled out only by a round of pings that began after it, in which some server answers and none is 10 ms ahead.
If no clock is set, downlink for a slot beyond the site's window shows the pause, and nothing airs that has ended by its sender's clock.

**What no system could see.**

- A pause after which no clock has been set and no later datagram has come. All that the program can read is then as it would be with no pause, when it must air. Asking a peer before each slot would not help, since the pause can fall between the answer and the transmission. The site airs what it had, `downlink.lead_slots` at most, and what a queue kept for the next 4 to 5 ms. Only a radio with a clock outside the machine can refuse those, and `transmit` gives it the slot's number.
- A pause of the site and all its servers together. That is the same to each of them as a step ahead of every host's clock, through which the pool must serve. The pool's time then goes on from where it stood, and jumps to the hosts' after 1 s. Each slot airs what was submitted for it.

**Verdict of a second model: it holds for one slot only.** A pause between the last check and the transmission is beyond any program. But asking a peer would stop every later slot, and a play aired 8. In the second case the site could stay blank until the step is followed. The radio now refuses both: see [W846](W846-paused-machine-airs-several-slots.md).

**Test.** `live.Clock.CountsTheTimeThatItsHostWasSuspended`, `faults.machine_of_a_site_is_paused_with_its_clocks`, `faults.paused_machine_is_not_told_the_time_but_gets_what_was_sent_meanwhile`, and `ru.Gate.ASlotIsNotAiredOnceTheHostsClockHasSteppedPastIt` with the two after it.

**Cost.** A step ahead of a site's host by over 20 ms blanks its downlink for a round of pings, about 2 ms.
