# O1254: an OCUDU gNB is not told that its epoch is off, or that repetition is not served

**Status:** mended

**Found by** a model that ran the connector in an OCUDU gNB.

**How it showed.** With an `epoch_ns` off the radio's frames, the connector counted PDSCHs as `ok` while the radio found every grid late. By reading, a repeated PUSCH was refused only as one whose last transmission had no answer.

**Cause.** Nothing compared the pool's frames with the host's.

**Fix.** Unless the radio is held, the connector warns at its start if they are over 100 us apart. It does not refuse, since `gps_alpha` or a radio's own clock may make up for it. The client's reason now names repetition.

**Test.** `du.OcuduEpoch.IsNamedIfItIsOffTheHostsFrames` and `du.Rules.ABadPuschIsAnsweredWithItsCauseAndTheOthersGoOn`. The connector's change compiles against OCUDU's headers, but was not run in a gNB.

**Cost.** None.

**The second fix.** The first left layers, the TDD pattern and repetition unchecked, since OCUDU's PHY is not told of them. The connector now also stands in for `make_o_du_high`, which has the scheduler's configuration. The gNB exits with the cause for interleaving, PUSCH repetition, two-step random access, a satellite cell, over four transmit ports, more layers than `pool.yaml` has, or other uplink slots. `du.OcuduCell.*` tests that. A real gNB was refused for interleaving, repetition, eight ports, each direction's layers and its pattern, and started once they fitted.

That costs a gNB that allowed more layers than its phones used one line of configuration. The warning of the epoch now comes with the first answer after the client has the pool's time.
