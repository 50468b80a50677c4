# H1530: a refused backup locked the latest ledger out

**Status:** mended

**Found by** a model that read the code while it mended [W463](W463-backup-of-the-last-turn-is-restored.md).

**How it showed.** By reading. An upper node with two sites that started on a backup from before one site's restart would be refused. It would then be refused with its latest storage too.

**Cause.** Each site took its turn by itself. The backup passed for the other site's latest, and took that turn.

**Fix.** A node that shares no storage takes no turn until all of its ledgers are the latest or adopted. Shared storage has a log for each site, and a node goes on with those that are sound.

**Test.** `upper.Backup.FromBeforeOneSitesRunLocksNoOtherSiteOfTheLatestOut`.

**Cost.** None.
