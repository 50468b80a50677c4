# L83: a server combines attempts in a way that it cannot repeat from the third copy

**Status:** mended

**Found by** a model that tested the library on real processes, with a MAC of its own.

**How it showed.** The MAC sent its redundancy versions as 0, 1, 2, 3 at a marginal SNR, and all servers and the upper node then lost their disks and memory. 11 to 16 of about 135 acknowledged blocks never came, in 3 plays of 3. The site logged that they did not decode again.

**Cause.** When a block starts a new round, a server drops the later transmissions of the last one. It then fetched them back from its partner, which had not closed the slot yet, and combined them with the new first transmission.
`RedecodeJob` tries only chains that rise in both slot and transmission. With the documented order, a partner that has missed a few attempts can hand over the same.

**Fix.** `Decoder::gather` leaves out a transmission that is older than one before it in the chain.

**Test.** `server.RealDecoding.ATransmissionThatThePartnerHasFromAnEarlierRoundIsNotCombined` and `faults.last_copies_have_redundancy_versions_in_another_order`.

**Cost.** Such an attempt is decoded with less, and may need another transmission. A block that 0.5.0 acknowledged in this way still does not decode again.

**Tried.** On paper only: a `RedecodeJob` that tries every order has up to 13^4 combinations of 48 attempts for each code block.
