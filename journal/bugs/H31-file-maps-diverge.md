# H31: copies of the map on each host drift apart

**Status:** mended

**Found by** a model, on real processes (`file_maps_diverge`).

**How it showed.** A site that was added again never served.

**Cause.** It wrote `drained` into its own copy only, so its versions ran ahead.

**Fix.** Commands refuse such copies (L4).

**Test.** `faults.map_commands_are_given_on_different_hosts`.

**Cost.** As for L4.
