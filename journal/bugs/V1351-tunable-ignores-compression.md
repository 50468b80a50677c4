# V1351: the tunable decoder has no noise of compression

**Status:** mended

**Found by** a model that tested the planner's tools after 0.7.0.

**How it showed.** With samples of 5 bits it failed 8 to 10% of first tries, and the LDPC decoder 30 to 54%. `size` vouched for the narrow link.

**Cause.** The rig's radio added that noise only for `ldpc`.

**Fix.** It adds it for both.

**Test.** `faults.tunable_decoder_fails_as_often_on_narrow_samples`.
