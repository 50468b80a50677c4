# T2: promise 5 breaks in some surges and overloads

**Status:** open

**Found by** models that searched 0.3.0's simulator and played it at true time.

**How it showed.** Promise 5 broke in 42 of 6,000 drawn surges and 24 of 500,000 fault schedules (simulated), and in 14 of 28 plays of one surge and crash at true time. It also breaks in a lasting overload and when a host slows down.

**Cause.** Not one cause. Those of T1 are among them, and the cost scale remembers 128 slots (`server/admission/cost_scale.h`), so it is slow to learn of a slower host.

**Fix.** None yet.

**Test.** `cases.sim-admit-surges-and-brief-crash`, from `search --kinds surges`, which fails 2 of the 900 schedules from seed 141500000. No test shows the lasting overload or the slowing host: four simulated overloads kept the promise, and a scenario cannot slow a host in mid-run.

**Tried.** An admission that did not land tried this: see [the time that TDD leaves](../speed-left-out.md). It was late in 36 of 5,000 schedules, and 0.2.0 in 29.
