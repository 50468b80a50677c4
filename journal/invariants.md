# The nodes assert their invariants

**Problem.** A review by a model found three assertions in all of 0.6.0, and the optimised build had none. The search uses that build, so it saw a bug only if a schedule also turned it into harm that the checker could see. An early ACK, say, does harm only if a crash follows in time.

**Choice.** `RANPOOL_INVARIANT` states a rule where the code relies on it. The node's host says whether it is checked. The simulator, the tests' stage, the fuzzers and the live nodes of sanitized builds do check. A breach throws, and the search reports it by its rule and shrinks it like any other failure. An optimised live node tests one flag of its context, and never evaluates the condition. That branch was not timed.

| option | why not |
| --- | --- |
| `assert` | `simulate` and `search` are in the optimised program, which would have none. An abort would also end a search of thousands of schedules |
| Always on, as in TigerBeetle | Both holders of a block run the same code on the same messages. One false rule could stop both before the spool has the block |
| One flag for the process | A test or a benchmark can have simulated and live nodes in one process |
| On beside planted bugs too | They show that the checker finds the harm, which a stopped node never does. So the simulator turns the invariants off for them |

| node | rules |
| --- | --- |
| server | An ACK needs holders in two failure domains. Only held blocks are paired. No account of held bytes goes below zero. Admission answers a request once. A dealer gives out no more than it has. A job comes back once |
| site | An attempt is granted or refused once, and has one outcome before its room is used again. No sample of a refused attempt has left. The site has a third copy of what it acknowledges. A kept page is freed once. Bits are gathered only for the slot that they name, which airs once and not before its gate |
| upper node | A block is delivered at its ledger's cursor, once, and beyond the mark only in doubt. A copy is freed only once its entry is synced. No call counts as synced before the application's word. A synced cursor only follows its cursor |

A rule is about the node's own state. What a peer says is input, so a bad message is counted and never asserted. The better rules compare two records that are kept apart, such as a stream's cursor and the ledger's spans.

The cores' books have no rule. Shards change those sums at once, and a sum starts afresh with a later slot, so no one reader sees a settled total.

**What they found.** No bug so far, in 1,150 searched schedules, the 121 simulated cases, and 21 fault tests of a live build with them forced on. With `ack_before_copy` planted and the rules forced on, the search stopped at its first seed, and shrank it to no events. `tests/invariants` shows that they stop five planted bugs at the first wrong step, each with at most two blocks and no crash.

**A wrong guess** was that a condition may cost anything, since live nodes skip it. The first rule of order walked all of a user's digests for each block. The test of a full ledger then ran for over 90 s without an end. It takes 1.3 s now that the rule looks only from the block on.
