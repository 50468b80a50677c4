# T559: one faded site's soft state fills its shard

**Status:** mended

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** With `soft_state_ms` at 1,000, a healthy site was 36% on time. With the fix the same script gave 100%, in stretched time.

**Cause.** Soft state was bounded in time, and not in bytes.

**Fix.** It has half of the shard's arena. Beyond that, the site with the most loses its oldest. The table's hash has a secret, so no site can make one chain of it.

**Test.** `server.SharedMemory.OneSitesSoftStateLeavesAnothersAlone`.

**Cost.** That site loses some combining.
