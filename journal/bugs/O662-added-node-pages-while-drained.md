# O662: a node that was added to `prometheus.yml` paged while it was drained

**Status:** mended

**Found by** a model that tested the operator's tools on the real programs.

**How it showed.** `RanpoolNodeDown` fired for a plain target.

**Cause.** The rule knew a target only by the label `member`, which the manual never named.

**Fix.** Nodes show the addresses of drained processes. For a target that is listed by name, a recording rule remembers which nodes answered there last. That rule alone was tried first, and missed a node that was stopped before the first evaluation. The manual names the label too, since that memory ends if Prometheus is down for five minutes.

**Test.** A case in `tests/rig/operate/alerts_test.yml`.
