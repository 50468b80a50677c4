# S5: a site's etcd credentials can remove any node

**Status:** mended

**Found by** a model, by reading.

**How it showed.** A site had to be able to write the whole map.

**Cause.** It wrote `drained` itself.

**Fix.** It tells its upper node, which writes that too. So a site's user can be read-only, and a site ignores a write that fails.

**Test.** `membership.Stores/StoreTest.AnUpperNodeWritesThatItsSiteHasDrained`, and `custody.Rolls.TheUpperNodeKnowsThatASiteHasDrainedOnlyByItsWordForThatMap`. It was not played against etcd's roles.

**Cost.** The operator must give sites that user.
