# Devices that outlive their radio unit

**Problem.** Real devices do not die with the radio unit, but simulated ones share its process and its SIGKILL. If an ACK
moved a mark and missed the history, or the reverse, the checker would blame the pool for the rig's fault. The same
holds for the application's cursors.

| option | verdict |
| --- | --- |
| Devices in a process of their own | not built: every plan, payload and outcome would cross processes, on the 20 cores that the whole rig has |
| A hand-ordered intent for each kind of change | not built: there are six kinds, and each would need its own proof |
| One undo log, committed by the history event itself | chosen |

A step copies at most four records of 64 bytes aside, changes them, notes the history's count, and records its event. The
next life undoes the step unless the count moved. Only blocks, windows and backlogs survive; queues and free lists are
rebuilt from them. The arrival generator does not survive at all: it has no memory, so starting it in its steady state is
exact.

**How it was checked.** Random kills rarely land in a window of three instructions. `tests/rig/cell/crash_test.cpp`
single-steps a life with the x86 trap flag, keeps every distinct state of the memory and the history, and plays a new life
from each to the end; it does the same to recovery. With the history's count ignored in recovery, all four such tests fail.

**Cost.** With all 960 carriers in memory, `bench_cell` gives 0.34 to 0.41 us a carrier-slot for the uplink and 0.36 to
0.39 us for the downlink, payloads and event encoding included (one core of a shared Zen 5 machine, two runs). With every
attempt refused, carriers fill with retransmissions and the uplink takes 3 to 5 us. The log's own share was not measured.

**A wrong guess.** Single-stepping a whole restart took 18 s, because it steps through all of construction. Stepping the
log's recovery alone takes milliseconds.
