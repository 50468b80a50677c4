# O1254: an OCUDU gNB is not told that its epoch is off, or that repetition is not served

**Status:** mended

**Found by** a model that ran the connector in an OCUDU gNB.

**How it showed.** With an `epoch_ns` off the radio's frames, the connector counted PDSCHs as `ok` while the radio found every grid late. By reading, a repeated PUSCH was refused only as one whose last transmission had no answer.

**Cause.** Nothing compared the pool's frames with the host's.

**Fix.** Unless the radio is held, the connector warns at its start if they are over 100 us apart. It does not refuse, since `gps_alpha` or a radio's own clock may make up for it. The client's reason now names repetition.

**Test.** `du.OcuduEpoch.IsNamedIfItIsOffTheHostsFrames` and `du.Rules.ABadPuschIsAnsweredWithItsCauseAndTheOthersGoOn`. The connector's change compiles against OCUDU's headers, but was not run in a gNB.

**Cost.** None.

**Not done.** The connector's validator does not refuse repetition, since OCUDU would then drop the other phones' grants of that slot too. Layers and the TDD pattern are not compared at the start. Each PDU that does not fit is refused with its cause, and a gNB that allows more layers than its phones use works.
