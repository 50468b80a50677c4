# S7200: a site's key can name a wrong upper node for that site

**Status:** open

**Found by** a model, by reading. It was not played, and has no test.

**How it would show.** The pool has offices, and its upper nodes do not share a storage. A datagram with a site's own key names a later tenure, of an upper node that does not have the site. Its servers then relay that site's blocks to the wrong node until they restart. No other site can be named.

**Cause.** In a pool with [offices](../offices.md), a site tells its pair the tenure, so that they follow a takeover beyond a cut. `src/server/uplink/uplink.cpp` passes that `Tenure` to `Store::on_tenure` as if the upper node had sent it, and a later number excludes the true one. It does not ask whether the site can move at all.

**A fix** would take a site's word only where the storage is shared. That was not tried.
