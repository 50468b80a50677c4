# S557: a server decodes samples that it refused

**Status:** mended

**Found by** a model that read 0.7.0 for places that act before a check.

**How it showed.** In a simulated trial, a site that ignored refusals left half of a neighbour's downlink blank.

**Cause.** An attempt's state did not tell a grant from a refusal. A site could also claim the grant of a dead partner, which was covered without limit.

**Fix.** A server drops samples that name a grant it never gave. It covers at once only for a partner that was not down when the plan came. Other claims get the time for hedges, which nobody else wants.

**Test.** `server.UngrantedSamples.*`.

**Cost.** A partner that is cut off from this server, and then dies, is covered only by hedges.

**Tried.** Asking the partner was rejected: a takeover is exactly when it cannot answer.
