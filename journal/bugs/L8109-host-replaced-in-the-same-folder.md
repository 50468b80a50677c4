# L8109: `accept` is not refused for hosts that were replaced in the same folder

**Status:** open

**Found by** the model that mended [W415](W415-replaced-nodes-that-cannot-learn-it.md).

**How it showed.** In a unit test, two of three servers were replaced under their old folder ids while the old ones ran on. The page needed no `--powered-off`. If those run on with an old upper node, their later ACKs can be lost with no page. The sixth assumption excludes that.

**Cause.** Only the folder id tells a new host from a restart, and on a shared folder the new host reads the old one's.

**What was weighed.** None of these was built.

| Option | Against it |
| --- | --- |
| Refuse whenever most servers have restarted | Each blackout would need `--powered-off`, so the documented `accept` would fail, and the flag would become a habit |
| Keep each host's machine id in the store | A clone has the same one, and a container a new one at each start |
| Keep the id outside the shared folder | It needs a second durable folder on each host, which no installation has |

**Test.** `custody.Warrants.AnAcceptNeedsTheWordThatHostsAreOffWhichWereReplacedInTheSameFolder`, which is marked.
