# V8: `size` sizes too small, and overstates its evidence

**Status:** mended

**Found by** a model that read the sizing of 0.3.0.

**How it showed.** It priced UDP as bundled, and one copy of the uplink where sites send two. It logged "holds over 60 runs" where 55 held, doubled its tolerance once a size had grown, and left the charge for large servers out of `sized.yaml`.

**Cause.** `simulation.bundles` is true by default. `rig/sizing/sizing.cpp` has `kShareOnceGrown`, and `at_size` in `rig/sizing/trial.cpp` drops the charge.

**Fix.** It answers `without_multicast` too, says how many runs held, prices UDP with no bundles, and asks the same of a size that has grown. It grows until 19 of 20 final runs hold by themselves, where more helps. `sized.yaml` has the charge in `simulation.slowdown`, and `simulation.sized_for_cores` keeps a second sizing from counting it twice.

**Test.** `tests/faults/test_size_costs.py`, `sizing.Sizing.AsksAsMuchOfASizeThatHasGrown` and `Trials.ChargeALargeServersCoresMoreAndOnlyOnce`.

**Cost.** Larger answers for UDP, and more runs before a size grows.
