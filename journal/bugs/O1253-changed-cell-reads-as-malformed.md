# O1253: servers count sound blocks as malformed during a change of cells

**Status:** mended

**Found by** a model that changed cells under load and faults.

**How it showed.** A server warned of malformed messages, and logged that a site's PDU lay beyond its carrier.

**Cause.** The server had the cell narrower than the site and the upper node did. It remembers a carrier's earlier widths only until it restarts, and it may also read a change late.

**Fix.** In a pool that can change, a PUSCH that some carrier could have is not counted as malformed, and the log names the likely cause. Nor is a downlink slot, which the upper node has checked by its own configuration. The server still serves neither. The site counts the block as missed, and the upper node counts the slot as blank.

**Test.** `server.OrdersOfReading/Growth.AServerThatHasACellNarrowerCallsNothingMalformed`.

**Cost.** In such a pool, a faulty upper node's bad descriptors show only as blank slots.
