# W6300: a site's first group answers "none" for a cell that was added under load

**Status:** mended

**Found by** a model that read `protocol::speaks_for`. No release had it.

**How it showed.** A divided site gained a cell in another group. Its upper node restarted with an old folder, and the site rebooted. The census then ended that cell's users as settled while another shard held their acknowledged blocks. These came as `recovered`. Had they been lost, nobody would have been told.

**Cause.** An upper node that does not know a cell asks the first group's shard about its places. That shard answered for any cell that the pool had not started with, so that such a node would not wait for ever.

**Fix.** A shard answers only for its own places. An upper node takes the groups of a new version at once, as it does the servers, even if its program never takes the cell. So it waits only while it cannot read the store, and a rebooted site needs the store anyway. A server that does not know a group yet skips its submission, where it would have dropped the rest of that datagram.

**Test.** `server.SmallerSite.KeepsItsNewGroupsUsersFromAnUpperNodeWithAnOldFolder`.
