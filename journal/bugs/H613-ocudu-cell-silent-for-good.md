# H613: a step of the clock, or a pause of over 5.12 s, silences an OCUDU cell for good

**Status:** mended

**Found by** a model that ran OCUDU's gNB with `ru_ofh` on 0.7.0, at true time.

**How it showed.** After a leap second, a step of 50 ms, or a pause or `cell_lock` of 7 s, every PDU was `late`.

**Cause.** The connector kept the earliest match of OCUDU's frames to the pool's that it had ever seen. A step makes that one wrong, and so does a wrap of OCUDU's slot numbers.

**Fix.** Only the matches of the last 100 to 200 ms count (`integrations/ocudu/frame_matcher.h`).

**Test.** `du.OcuduFrames.*`.
