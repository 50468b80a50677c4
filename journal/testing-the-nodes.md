# Testing the nodes from outside

**Problem.** The server, radio unit and endpoint were written before any test, and their insides keep changing for speed.

**Choice.** Tests use only the public factories and real datagrams (`tests/support/stage.h`). The stage has no link rates or core
time, unlike the simulator, so a test can name the microsecond at which an ACK is too late, or sweep a crash over a block's whole life.

**What it found.** No safety bug, and two others:

- A dealer's crash cost far more than its own work. Its children kept giving it their spare link bytes until it counted as down.
  With 40 and 400 servers in a surge, the link's granted share fell from 0.9 to 0.21 for six slots; with 3 servers the dead owner's
  site lost six downlink slots in a row, since a standby covers out of spare bytes. A child now skips a dealer that has been silent since
  a report whose answer is overdue: two slots at 0.21, and one blank at most. Making the dealer a *suspect* would have done too, but when the root
  dies its live sub-dealers also fall silent, and their partners would start hedging.
- After a stall of over 16 ms the timers skipped the oldest open slots, which stayed in `code_blocks_in_flight`.

**Wrong guesses.** Two failures were the tests' own. Dropping every datagram with a link report also dropped the heartbeats that ride
in them, so servers gave each other up for dead. And with one site on three servers the standby has no share of the link, so it
can only refuse when it covers an admission.

**Fuzzing.** An input is a script of datagrams and waits for one node. Random bytes would never get a plan, its samples and a
partner's heartbeat into the right windows, so the mutator records fresh scripts from a busy pool and changes one step at a time.
The price is speed: a few hundred scripts a second under ASan and UBSan, each of up to several hundred datagrams.

## The exact rules in 0.7.0

### Adding code

`tests/support/stage.h` runs real nodes on a virtual clock while a test plays the rest. `ranpool::planted` and `build/ranpool-planted` have the planted bugs. A scenario in `tests/cases` is a test of its `# expect:` lines.

### Models

`tests/model/streams.pml` is a Promela model of runs, ledgers and turns, which `tests/model/check-model` searches with Spin. Each size must hold, and each `NO_` macro, which takes one rule away, must give its own counterexample.
`ctest --test-dir build -L model` plays the quick cases. The script plays them all in some minutes, and `check-model large` the three largest. Only the planted bugs tie the model to the code, so change it with its rule.
