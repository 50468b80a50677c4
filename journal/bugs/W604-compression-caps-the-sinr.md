# W604: a DU is told 20 dB where the SINR is 38

**Status:** mended

**Found by** a model that tested 0.7.0 with a DU of its own, on live servers in stretched time.

**How it showed.** At QPSK the SINR never read more than 20 dB.

**Cause.** The server measures samples of 4 bits, whose own noise is 20 dB below the signal.

**Fix.** Where that noise may be a fifth of all, the client measures again from the DU's own pilots, on the thread that answers. A `fapi::Site` still gets the SINR as it crossed the fronthaul, which its header now says. It has the samples itself.

**Test.** `du.Sinr.IsTrueAboveWhatTheCompressedSamplesCanShow`.

**Cost.** One channel estimate on the DU's host for each PUSCH that is far stronger than its MCS needs.

**Tried.** Wider samples were not built, since they would double the link's load at QPSK.
