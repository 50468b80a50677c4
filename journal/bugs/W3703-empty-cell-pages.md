# W3703: a sound, empty cell pages for grants that nobody used

**Status:** mended

**Found by** a model that played PUSCHs through the DU client, on live servers in stretched time.

**How it showed.** With two false preambles a minute and no device, `RanpoolCellDecodesNothing` paged.

**Cause.** The rule and the gauge `failing_carriers` took every failed attempt for a block that was sent.

**Fix.** A server tells the site of an attempt that held only noise. The site counts it in `unused_grants`, unless several devices fell silent together, and both leave those out. [The design note](../unused-grants.md) has the rules and their limits.

**Test.** `du.Silence.*`, `rx_data.Carriers.*` and `alerts`.
