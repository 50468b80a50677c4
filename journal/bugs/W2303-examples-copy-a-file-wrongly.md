# W2303: the examples copy a file wrongly under `block_check: crc`

**Status:** mended

**Found by** a model that tested the library's clients.

**How it showed.** The copy had 8 zeros after each block, and every program took it for whole. With `scs_khz: 15` or under `DDDSU`, `play_iq` waited for ever.

**Cause.** `record_iq` always left room for the pool's check, but the pool appends that to a standard block. `play_iq` can play a block only in one slot of each frame, which such a carrier may not have.

**Fix.** `record_iq` fills a standard block whole. It pads with ones, so that an empty file is no block of zeros. `play_iq` refuses a carrier that has no slot for one of its blocks.

**Test.** `faults.examples_copy_a_file_in_standard_blocks` and `faults.player_refuses_a_carrier_that_has_no_slot_for_a_block` fail without the fix. The first case now copies its file.

**Cost.** None.
