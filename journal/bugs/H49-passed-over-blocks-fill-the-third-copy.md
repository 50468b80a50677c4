# H49: a MAC that resends in another order wedges its site after a fade

**Status:** mended

**Found by** a model that tested 0.4.0's library with programs of its own (`by_process_wedges_site`).

**How it showed.** A MAC resent its lowest HARQ process first, and claimed its open blocks in `will_resend`. With `radio.kept_mb: 1`, about one fade of 0.1 s in five left all UEs refused for good, and 25 to 65 acknowledged blocks undelivered.

**Cause.** With the kept memory three quarters full, only a block at its mark could go, and only a block that was refused gave up its samples. The MAC offered the same later block in every slot, and the memory was full of those that it did not offer.

**Fix.** While the memory is that full and all is safe, any block with no ACK that has had no attempt for 50 ms starts afresh. If the block at the mark is such a one, the block that the MAC insists on may use the last quarter.

**Test.** `faults.mac_resends_by_harq_process_after_fades_have_filled_the_third_copy`.

**Cost.** Those blocks lose their soft state. If acknowledged blocks above the marks fill the whole memory, a MAC must still offer its oldest block.
