# H8400: a DU that uses FFTW crashes at its start

**Status:** mended

**Found by** two models, one with a DU of its own and one with an OCUDU gNB.

**How it showed.** With `radio.combining: radio`, a DU that made FFTW plans once it had its client died in 4 to 7 of 30 starts, and a gNB in up to 23 of 40.

**Cause.** A process has one FFTW planner, which is not thread-safe. The site's thread made the plans of DFT-s-OFDM under a mutex that only ranpool knew. A `fapi::Site`, a server in a program and the first `modulate_pusch` did the same.

**Fix.** The library no longer calls FFTW. DFT-s-OFDM has a Stockham transform of its own, with passes of 2, 3, 4 and 5. Only the rig's waveforms still use FFTW.

**Test.** `du.ProgramsFftw.IsLeftAloneByASiteThatCombinesAndByTransformPrecoding`, and `nr_modulation.*TransformPrecoding*` for the transform.

**Cost.** 190 lines. The results differ from FFTW's by under 6e-7 of their root mean square. One transform takes this many nanoseconds, as the best of 300 rounds on a busy machine:

| PRBs | 1 | 3 | 8 | 25 | 48 | 100 | 135 | 256 | 270 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| FFTW, planned by estimate | 23 | 51 | 71 | 525 | 1,148 | 2,288 | 3,991 | 5,293 | 8,551 |
| ours | 21 | 51 | 111 | 401 | 721 | 1,714 | 2,613 | 4,940 | 6,128 |

**Options that lost.** None of these was built.

- Planning in the constructors still races with a program that plans on another thread.
- `fftwf_make_planner_thread_safe` does not cover the import and export of wisdom. `fftwf_cleanup` would also void our plans.
- A private copy of FFTW would put code under the GPL into the archive.
