# H21: a second run call fails under DPDK, and on a server that polls

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`second_life_fails`, `library_process_state`).

**How it showed.** "cannot get 118 MiB for frames: File exists", and "--poll needs 2 CPUs".

**Cause.** The first life left its frames, rings and running device, and left the caller on one CPU.

**Fix.** A later life stops the device, starts it again and uses the same frames. Rings and DPDK's thread numbers are given back. The caller's CPUs are restored.

**Test.** `operate.OwnEnds.ARunCallThatPollsGivesItsThreadsCpusBack`, `dpdk.Device.ServesOneLifeAfterAnother`. No real card was tried.

**Cost.** The frames stay allocated until the process ends.
