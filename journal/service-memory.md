# A service's memory

**Problem.** Over 20 minutes a node's resident memory rose by up to 1.8 MB, against a limit of 1. 0.2.0 answered by touching a service's memory at its start, which hid the arenas' part and cured nothing.

**Wrong guess: a leak.** Every queue lies in a fixed reservation whose pages are touched only when it first gets that long. So resident memory is the highest peak so far, and each record stall of the host raises it.
What is allocated does not move.

| Measure | Verdict |
| --- | --- |
| Resident memory | printed, not judged. It rises without a leak, and with prefaulting it stays flat with one |
| Bytes allocated in arenas, the heap and the third copy, as each period's median | judged. The arenas count theirs, for a load and a store at each allocation |
| Writable address space | judged. Resident memory cannot pass it, and it covers the switch, which has no metrics |

The prefaulting is gone.

