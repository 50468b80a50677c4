# A product that stands alone

**Problem.** Every node was `rig::run_node`, its only configuration was a test scenario, and the installed library had 2,138 of the rig's symbols. It now has none, which `package.standalone` checks with `nm`.

## One configuration or two

| option | why not |
| --- | --- |
| The daemon reads `scenario.yaml` and skips the rig's keys | placement comes from the seed and the traffic, so it would still need the rig |
| Any difference between `pool.yaml` and `scenario.yaml` is exit 2 | three of our own tests edit the scenario of a configured folder, so operators do too |
| **`pool.yaml` carries a digest of itself** | an untouched one follows the scenario; an edited one that differs is exit 2. No edit is ignored |

The rig is a `daemon::Role`, as a program's own MAC, application or decoder is. One thing was given up: `run --outside` under DPDK needed the rig's emulated wire inside the library.

## Node state

0.2.0 stamped the file with a digest of all counters' names, and worked out every offset from every node's size. So one new counter would have thrown away each site's third copy, and the library could not find its own part without
knowing the size of the rig's devices. Within twenty minutes of starting on this release both had happened: counters were added, and the upper node's part grew eightfold.

A file for each node was the simplest cure, but operators and scripts remove `node-state` to stand for a reboot. So it stays one file, with a table to which parts are only added, and with the counters' names beside their values.
That also makes an upgrade cheap: it writes a table that points at the old parts where they lie. The fixture in `tests/released/0.2.0` has 88 acknowledged blocks whose only copy is in that file.

A drained 0.1.0 pool was reported as lost for the same reason: its marks and cursors were discarded, so every site looked rebooted. The cure was to keep them, and the checker did not change.

## The second encoding

The library encoded each downlink block again, so that `check` could compare it with what aired. I meant to record the bytes and let the checker encode. By arithmetic that is 3 MB/s of history a carrier at the default load, 700 MB/s for
an upper node, against about 1 us a carrier-slot to encode. So it still encodes in a run with an end, which exists to be checked, and never in service, where `check` counts those slots as unverified.

## A MAC of one's own

`ru::Mac` has eight calls, and promises 1 and 3 rest on its marks. Installing it as it was would have made each user get those right. `FapiMac` keeps the marks in the node's state, and the user's MAC only schedules and hears verdicts.
A new life ends the old UEs cleanly if none has an acknowledged block above a hole, and otherwise starts as after a reboot.

Blank slots are asked for by the upper node, and not reported by the site: an application that does not want them pays nothing, and a lost answer is mended by the next question.

## Stopping

A service that was stopped normally checked as "DATA LOST", for the blocks in flight. Excusing them in the checker was refused, rightly. Nodes now linger. A server cannot tell that the sites are stopping, so it waits for 40 ms of quiet.

## Growth

Every node sizes its tables, its placement and its fingerprint by the counts of servers and sites. Making those change under load touches about forty files, on the slot path. Spares keep the counts fixed, and only the address comes late:
a reserved route is filled in and published with one store. That is less than was wanted, since the room must be left at the start.

**Not built: adding and draining an upper node.** `site % uppers` is in the servers, the sites, the checker and the cursor files, and a user's cursor belongs to one application. The likeliest design is a handover as between two CUs:
the site ends its users at the old node, and the new one is told their generations. It needs a site's upper node named in its plan, as its pair is.
