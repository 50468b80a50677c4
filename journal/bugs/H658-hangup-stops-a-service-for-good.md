# H658: SIGHUP stopped a node under systemd for good

**Status:** mended

**Found by** a model that tested the operator's tools on the real programs.

**How it showed.** The node exited with 0, and its unit left it down.

**Cause.** SIGHUP is an order to stop, for nodes in a terminal that closes.

**Fix.** A node that systemd has started ignores it. `Restart=always` was not chosen, since it would undo the SIGTERM that stops a pool.

**Test.** `faults.service_runs_on_after_a_hangup`.
