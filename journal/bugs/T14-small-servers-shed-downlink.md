# T14: small servers in an uplink overload shed their downlink

**Status:** mended

**Found by** a model that retested the fixes of [T2](T2-late-in-surges.md).

**How it showed.** Four one-core servers left 13 to 46% of their downlink blank, against 2% at most in 0.4.0 (simulated). At true time `crashes.yaml`, which overloads that host, blanked 22%, against 7%.

**Cause.** T2's fixes made the downlink pass the crash test with no loan. But a server cannot refuse what its partners grant, and that alone can overdraw its time for a crash for as long as the overload lasts.
In the test two servers granted no uplink at all and were still 400 us short. They shed every slot's downlink, which won back 20 us.

**Fix.** Until a partner is really lost, the crash test cannot take a conforming downlink's usual time, or a sixteenth of W beyond it (`CoreLedger::downlink_room`). Small uplink blocks no longer have that sixteenth. The downlink must still pass the test with no fault.

**Result.** Simulated for 0.1 s on four servers, as means of two to four seeds.

| | downlink blank, %: 0.4.0 | before | now | PRBs refused, %: 0.4.0 | before | now |
| --- | --- | --- | --- | --- | --- | --- |
| One core, two racks, default load | 0.1 | 4.1 | 0.0 | 3 | 10 | 6 |
| The same at an uplink load of 0.15 | 1.4 | 40 | 0.1 | 17 | 65 | 65 |
| The same without racks | 0.6 | 19 | 0.1 | 25 | 37 | 34 |
| The load of `crashes.yaml` on cores 2.5 times slower | 2.3 | 16 | 1.2 | 82 | 83 | 83 |

**Test.** `cases.sim-admit-small-servers-keep-downlink` and `server.Ledger.APartnerThatOverdrawsTheTimeForACrashTakesTheDownlinksOnlyOnceItIsLost`.

**Cost.** A crash on a swamped small server finds more downlink ahead of it. Of 783 drawn surges with a crash on servers of up to four cores, 6 broke promise 5, against 3, and 14% of the downlink was blank, against 20%.
Fourteen schedules that had been late under either rule were played on 16 or 20 more seeds each: 101 of 244 runs broke it, against 95.
The fix of a standby's late refusals ([T2](T2-late-in-surges.md)) won that back: 3 of the 783 break it, and 3 of 469 fresh ones, against 4 before both fixes.
The refusals in two racks stay. They come from T2's sharing of a survivor's half.

**Tried.**

- An uplink that keeps the downlink's time in every booked slot's crash test. The one-core servers were as blank as before, since their own uplink was not the cause.
- The old loan of 500 us left 21% blank in two racks.
- Allowing for 1.125 or 1.25 times the later packets in the crash test. With 1.25, 3 of the 783 broke the promise. But both refused blocks with no fault in `server.TwoStandbys.ABusyOwnerOffersToTheOneWithCoresToSpare`.
