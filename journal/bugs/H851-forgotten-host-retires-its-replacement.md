# H851: a host from over 16 replacements ago passes for a new one

**Status:** mended

**Found by** a model that read what the manual promises against 0.7.0.

**How it showed.** By reading `docs/deployment.md`. Such a host would retire the present one.

**Cause.** The map keeps 16 retired folders for each node, where 0.7.0 kept all ([H904](H904-restored-store-lets-the-old-host-win.md)).

**Fix.** A folder that drops out of the map gets a record of its own in the store, before the map is written. That record is read only when an unknown folder appears for a node whose list is full. A host that has one is listed as retired again, and stops.

**Test.** `membership.Stores/TurnsTest.AHostFromManyReplacementsAgoRetiresNobody`.

**Cost.** One small key or file for each replacement after a node's 16th, for good. Whoever has a site's key can cause one every 5 s until it is revoked. The map, which every node reads, stays bounded.

**Rejected on paper.** A folder could note that it was once entered, but a site's upper node enters it before the site has read anything. A Bloom filter in the map would in the end refuse every new host.
