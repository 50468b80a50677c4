# H707: a site that was added beside its dead upper node was never served

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** The site had no ACK in 40 s, though another node covered for the dead one.

**Cause.** A site without a term was taken for one whose node may share no storage.

**Fix.** A node is known to share its storage if it has been present, or the store has shown a term of its own.

**Test.** `Heirs.ASiteThatItsDeadNodeNeverHadIsTaken`.

**Tried.** That knowledge is not stored. If every survivor has restarted since it took the dead node's last site, the dead one looks like a node that never started. The new site then needs `ranpool pool move`.
