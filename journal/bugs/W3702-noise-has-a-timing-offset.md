# W3702: pure noise gets a timing offset

**Status:** mended

**Found by** a model that played PUSCHs through the DU client, on live servers in stretched time.

**How it showed.** Every PUSCH of noise had an offset. A MAC sends a timing advance for it, or takes 0 to cancel one that was due.

**Cause.** The estimator always answers, and the measurement had no value for none.

**Fix.** The offset is NaN if noise could explain the estimate's SNR. [The design note](../unused-grants.md) has the threshold.

**Test.** `du.Silence.*`.
