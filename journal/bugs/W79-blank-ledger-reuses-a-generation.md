# W79: a blank ledger gave new users the generation of blocks that servers held

**Status:** mended

**Found by** `operate.State/UpgradeOfSpools.EveryBlockIsDelivered`, in one run of CI. No release had it.

**How it showed.** A pool of 0.1.0 was started from its spools alone. One site's old blocks did not come by `deliver`.

**Cause.** By reading: a site's first run got generation 0 unless a copy had arrived before its first notice. The old blocks were then a rival's, and came late.

**Fix.** A blank ledger awaits all servers in its first census, and a first run waits up to 15 ms for that. Users that a server holds blocks of become orphans, and wait for the servers like any others.

**Test.** `upper.Runs.ABlankLedgerGivesNoNewUserTheGenerationOfAHeldBlock`.
