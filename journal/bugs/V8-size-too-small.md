# V8: `size` sizes too small, and overstates its evidence

**Status:** open

**Found by** a model that read the sizing of 0.3.0.

**How it showed.** It priced UDP as bundled, and one copy of the uplink where sites send two. It logged "holds over 60 runs" where 55 held, doubled its tolerance once a size had grown, and left the charge for large servers out of `sized.yaml`.

**Cause.** `simulation.bundles` is true by default. `rig/sizing/sizing.cpp` has `kShareOnceGrown`, and `at_size` in `rig/sizing/trial.cpp` drops the charge.

**Fix.** Partly mended: it answers `without_multicast` too, and says how many runs held. The bundles, the tolerance and the charge are open.

**Test.** `faults.size_answers_for_sites_that_send_twice` holds, and fails on 0.3.0. `size_prices_udp_as_on_a_real_network` and `sized_scenario_keeps_the_charge_for_large_servers` show two open parts. The tolerance has no test: it stays within the limits of `held`, so no answer shows it.
