# Watching and checking a pool on many machines

## Metrics and logs

**Problem.** The slot path may not allocate, lock or format, and a log must not flood when 240 sites fail together.

| option | verdict |
| --- | --- |
| prometheus-cpp's own counters, and an asynchronous logger, called from the nodes | not built: the logger formats and takes a lock in the caller, and neither exists in the simulator |
| Read the counters that nodes keep anyway, from another thread | chosen |

The price is that a log line says how many and where, and never which block; the history has that. An hour's flood on 240 nodes
makes at most 64 lines, which add up to it exactly (a test). The second run on 44 machines logged 370 lines in all.

Each datagram gained one step, the replay check: 3 ns with a warm cache (`bench_ops`). Carriers per core was not measured
before and after.

## Saying why two nodes disagree

The envelope has 32 bits for the settings and version. A hash of them can only say "different".

| option | verdict |
| --- | --- |
| A message with all settings, sent on a mismatch | not built: another version must be able to parse it, and it answers strangers |
| A few bits for each setting | not built: with 17 terms, a quarter or more of real differences would go unseen |
| A sum of the settings with odd weights, modulo 2^32 | chosen |

An odd weight has an inverse, so one changed setting always shows, and the difference gives back its value. Two changes pass for
one when the quotient happens to be in range, which a test bounds at 0.2%. That can mislead a log line; the datagram is still dropped.

## A site's key could sign for any server

Found by reading, while writing the test that it could not. The key was chosen by the first site among sender, receiver and second
receiver. So "from server-0, to site-2, also to server-1" was checked with site 2's key, and server-1 took it as server-0's. The
existing test had tried only one receiver. Such envelopes now have no key at all.

## Replays

Comparing a datagram's time with the receiver's clock would make dropping depend on clocks. It is compared with the same sender's
newest instead. The check is in the live runtime alone, so the simulator still throws every replay at the protocol.

Lives were counted in memory that a reboot clears. A server would have come back as life 1, and been ignored or taken for its dead self.

## Clocks in the check

| option | verdict |
| --- | --- |
| A tolerance in the checker | not built: offsets were up to 239 us of air time, and an ACK sent before its copy is early by far less |
| Probe messages | not built: one more protocol, to measure what every datagram already carries |
| Least delay each way, from ordinary traffic; shift the histories, and allow no slack | chosen |

Among servers the doubt was 1 to 3 us on four machines. To a site it is 77 to 80 us, of which 75 are the emulated fibre, whose two
directions are equal. Stepping the clocks by the first run's offsets cut their spread from 239 to 46 us, and early samples from 75,756 to 0.

Wrong guess: that the first run would fail uncorrected. It passed, because the sites' clocks happened to be ahead, which hides
early ACKs and invents none. So the correction made that check stricter.

## History that dies with its machine

| option | verdict |
| --- | --- |
| Sync before each ACK | not built: a sync takes a fifth of the deadline |
| Cut the machine off, copy its history, then destroy it | rejected: that tests a partition |
| Sync every 20 ms, copy the folder, and count what falls in the gap | chosen |

Peers know when a life last spoke, which bounds its gap. A power cut left gaps of 0, 81 and 105 us of air time. A machine destroyed 1.5 s
after its copy left 5.2 ms. The blocks concerned are reported, and are not silently passed.

## What only real machines showed

A machine does not die at one instant for all its flows. When one was destroyed, its partners acted as if it had answered 7 attempts
whose verdicts never reached the sites. The likely cause is that its receipts got out and its verdicts, sent first, did not; its own
history of that moment is lost. A killed process on loopback cannot do that. It cost time, and no data.

With clocks 239 us apart, servers sent each other 259 MB of soft state, against 1 MB with clocks set (another seed). The cause is not known.
