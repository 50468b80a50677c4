# T14: one-core servers in overload now shed their downlink

**Status:** open

**Found by** a model that retested the fixes of [T2](T2-late-in-surges.md).

**How it showed.** Simulated, `small` for 0.1 s on four one-core servers, two seeds. No slot was late in any run.

| uplink load | racks | PRBs refused, %: 0.4.0 | now | downlink blank, %: 0.4.0 | now |
| --- | --- | --- | --- | --- | --- |
| default | 2 | 0.1 and 0.5 | 9 and 3 | 0 | 1 and 2 |
| 0.15 | 2 | 16 and 18 | 48 and 70 | 0.6 and 0.8 | 40 and 46 |
| 0.15 | none | 18 and 34 | 28 and 50 | 0.1 and 2 | 13 and 21 |

It shows on servers of three cores too. At true time `crashes.yaml`, which overloads that host, blanked 21.7 to 22.8% of its downlink on three seeds, against 6.3 to 7.1% on 0.4.0.

**Cause.** Not traced. By reading, the downlink is no longer lent time that a crash would need, and with racks a crash needs twice as much. The uplink is decided first and takes what is left, though the downlink should rank above it.

**Fix.** None was tried. The uplink's crash test could keep more for the downlink. T2's fixes stay, since promise 5 ranks above both.

**Test.** `cases.sim-admit-small-servers-keep-downlink`, which is marked.
