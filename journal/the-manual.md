# A manual of 18,000 words

**Problem.** The README and `docs/` had grown to 28,231 words, and known issues were half of the README. Each mended bug had left a sentence, so procedures had become lists of exceptions. Of 42 alerts, 26 paged.

**Where a fact goes.** A model rewrote every page by one question: when does the reader need this?

| When | Where it now is |
| --- | --- |
| Before the first try, or to plan | The manual |
| When a command refuses | Its message. The narrow cases of `adopt`, `accept`, `init` and `advance` are in their `--help` |
| When an alert fires | Its description, which begins with the first step. The manual's table had repeated those, and the two had drifted apart |
| While writing a call | The header's comment, which nearly always had it already |
| To change the design | The journal's file for that decision |

The tables of keys stay, since two tests hold them to the code. `docs/guarantees.md` was not shortened: each sentence there is a promise. Dropping the spaces in tables would have saved about 2,000 words by `wc -w`, and no reading, so it was not done.

**Alerts.** A page is for data that is lost, in doubt or short of a copy, or for service that users lack. That leaves 20. These causes became tickets:

| Ticket | The page that comes if users notice |
| --- | --- |
| `NetworkFault`, `SettingsDisagree` | `SiteUnserved`, `PlansUnanswered`, `SingleCopy` |
| `DiskSick` | `SiteUnserved`, once no two failure domains have a sound disk |
| `UpperLayersBehind` | `DeliveryStalled`, `KeptMemoryFull`, `SiteUnserved` |
| `UpperAwaitsTurn` | `SiteJoining`, `DownlinkNotSubmitted`, `DeliveryStalled` |
| `StateUnsaved` | None: nothing is wrong until a crash, which then acts as a reboot |
| `NodeDown`, for a server only | `SiteUnserved`, `PlansUnanswered`, `MissingDeadlines` |

`NodeDown` could not become a ticket for all. A DU is a site and its upper node, so a dead one leaves nobody to report its cells. `SitesCannotMove` looks like a cause, but under shared storage it is the only alert for a ledger that has gone back.

**Figures.** Those that the manual keeps were simulated again on 0.8.0, each on seed 1 alone. [The older ones](releases-compared.md#figures-that-the-manual-of-080-dropped) are kept. The full searches of `ranpool size` take 80 CPU-minutes each and were not repeated, so the manual gives `--quick`'s estimate. For Kestrel on servers of 16 cores that saves 1.7 times, where 0.7.0's search found 2.2.

**Against OCUDU, again.** The README's times were of 0.7, on [Emerald Rapids](phy-speed.md#against-ocudu) and [Zen 5](codec-measurements.md). These are microseconds in rounds by turns on a virtual Zen 4, with other work moved to other CPUs. Each figure of OCUDU is its faster variant's in that round.

| Work | OCUDU 28e9092 | ranpool |
| --- | --- | --- |
| Receiving | 4,496, 5,011, 4,059, 2,130, 3,485 | 482, 648, 330, 648, 492 |
| Transmitting | 254, 265, 493, 880, 492, 514, 345 | 64, 110, 116, 84, 106, 82, 87 |
| Decoding, 12 rounds | 31.2 to 59.9 | 7.5 to 12.3 |

Both programs' times jump by two times or more, so the README compares the best rounds, which is kinder to OCUDU than the medians. The decoder's lead of 9 on Zen 5 is 4 here. Release 0.7.1 took 9.9 to 12.5 us in five of those rounds, so that is the machine and no loss. **A first try was unfair:** with OCUDU's processor benchmarks pinned to one CPU, receiving took 6,300 to 14,500 us, probably because their waiting thread shared it. They were given three CPUs, and still one worker.
