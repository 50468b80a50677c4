# L27: a block is acknowledged after the site has dropped the only samples that decode

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`ack_without_third_copy`).

**How it showed.** 5 to 14 blocks were lost with the office. Now 0 of 2,371 are.

**Cause.** The site evicted a block's attempts one by one beyond twelve, while servers still acknowledged from a held result, soft state or decoded parts that rested on them. With full memory it also sent attempts that it had not kept.

**Fix.** A site drops the attempts of an unacknowledged block only all together, in one store, and its plan then says from which slot it has them (`KeptFrom`). Servers use nothing older. An attempt that cannot be kept is not sent: where nothing else would free memory, blocks that have no ACK give up their own samples. A block may keep 48 attempts, since one that is decoded in parts may need 35.

**Test.** `custody.LastCopy.*`, `custody.SmallMemory.*`, `faults.ack_comes_after_a_long_fade`, `faults.faded_ues_fill_a_small_third_copy`.

**Cost.** A block that starts afresh loses its soft state and its decoded parts. Its parts must all pass within 48 attempts and 16 MB of samples.

**Tried.** Two more bytes in every plan entry. That cost every plan for a rare case, and added a false suspicion in a flooded simulated pool.
