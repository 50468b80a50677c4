# H50: a cut between a site's two servers refuses all of its uplink

**Status:** mended

**Found by** a model that tested 0.4.0 on real processes.

**How it showed.** With only the link between an owner and a standby that owns no site cut, an idle pool refused 99% of the site's attempts for as long as the cut lasted.

**Cause.** The standby answers for an owner that is silent to it, but since [T5](T5-pair-cut-overgrants.md) with no share of the link. Once it took the owner for down it refused at once, ahead of the owner's grant, and the site follows the first answer.

**Fix.** The standby holds its refusal back whenever the site's plan says that the site hears the owner.

**Test.** `cases.sim-server-pair-cut-idle`, which had 86% of PRBs refused.

**Cost.** None.
