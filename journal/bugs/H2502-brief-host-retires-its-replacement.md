# H2502: a host that ran only briefly retires its replacement

**Status:** open

**Found by** a model that recorded real processes for 0.7.1, in one random run. That run was not repeated.

**How it showed.** A server's second host ran for 0.16 s of air time, and later for 0.05 s. A third host replaced it, and ran for 0.18 s. The second host then came back, and ran on. When the third came back, it handed over and exited with 4. No block was lost.

**Cause.** It is what [H1420](H1420-unentered-host-retires-its-replacement.md)'s fix leaves. A server keeps the time at which it first ran from its folder only once it has served for a second, since it may have the wrong time until then. A folder that has neither kept that time nor reached the store takes the time of its next start, and so seems the newer.

The run did not keep the store. But the first host had also come back after the second one's first run, and was not retired, so the store had not heard of the second by then.

**Tried.** Nothing was built. A time that is kept earlier may be wrong, and could retire a true replacement. A host that dies before it has heard any peer has no time of the pool's to keep.

**Test.** `TurnsTest.AHostThatRanOnlyBrieflyAndUnenteredRetiresNobody` is marked.
