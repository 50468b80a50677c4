# V11: a partition of `switch` cuts nothing, and small inputs are misread

**Status:** mended

**Found by** a model that tested the tools' verdicts and input in 0.3.0.

**How it showed.** `server DIR 010` is server-8. `network.yaml` takes `epoch_ns` twice or not at all. `--set traffic.uplink_load` does nothing to a saved sheet. `simulate` plays too slow a decoder under `time_scale: auto`. Too many events are refused only after the run. `search` takes `duration_s=forever`. Cells in a scenario's text said nothing of what was left out.

**Cause.** `rig/network/network.cpp` compares only a datagram's two ends. CLI11 reads base 0. The rest are missing checks, in `live/address_book.cpp`, `Inventory::csv`, `check_decoder`, the count of events and `rig/search/search.cpp`.

**Fix.** A partition that names the switch, or only sites on both sides, is exit 2. So are a repeated key or no `epoch_ns` in `network.yaml`, a `--set` that a saved table overrides, a decoder that fits only stretched time under `simulate`, too many events once `servers` is spelt out, and a search with no end. Whole numbers on the command line are decimal. The report says what was read of any sheet.

**Test.** `tests/faults/test_small_inputs.py`, one test for each.

**Cost.** None.
