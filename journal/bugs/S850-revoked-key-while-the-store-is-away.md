# S850: a node that missed a revocation accepts the key until it reaches the store

**Status:** mended

**Found by** a model that read what the manual promises against 0.7.0.

**How it showed.** By reading `docs/operations.md`.

**Cause.** A start waits only 250 ms for the store. This is what is left of [S561](S561-old-master-lets-a-key-in.md).

**Fix.** A server or an upper node that starts serves no site until the store or a peer with `master` has told it which keys are revoked. It asks each peer that it hears, every 5 ms, and only one that knows answers. It asks even if the store has answered, since that may have gone back, or be a folder of its own.

The wait ends as soon as it reads the store or hears one such peer. A server already needed the store or an upper node to serve a site.

**Test.** `faults.server_that_missed_a_revocation_refuses_that_key_without_the_store` and `servers_that_missed_a_revocation_serve_no_site_until_they_are_told`.

**A wrong guess.** The first fix only ignored the sites. In two plays of five, the revoked site still aired up to seven slots, which the upper node had handed in just before its answer. A server now ignores upper nodes too until it knows. Ignoring the sites [lost blocks](L1560-third-copies-wait-for-the-store.md), so it now only refuses their uplink.

**Cost.** Two new messages. A DU's upper node cannot tell, so with `pool.dus`, servers that all restart while etcd is away wait for it.
