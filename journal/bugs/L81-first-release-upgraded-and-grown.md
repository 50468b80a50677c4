# L81: an upgrade from 0.1.0 with a growth in the same stop misreads `node-state`

**Status:** mended

**Found by** a model that tested the operator's tools on real processes. [L44](L44-upgrade-and-growth.md) was the same pair of steps from 0.3.0.

**How it showed.** With one more server, cursors and numbers began at 0 with no gap or alarm, in 3 plays of 3. With one more site, over 500 delivered blocks were named as lost, in 2 of 2.

**Cause.** 0.1.0 stamped no sizes, and the upgrade asked only that the file be long enough. The switch's 257 MB follow the nodes' parts, so a larger pool fitted too, and each part after the first new node was read at a wrong offset.

**Fix.** The file must have exactly the size that 0.1.0 gave it for this scenario, which is the test that 0.1.0 made itself. Otherwise it is exit 2, and untouched. The sizes are stamped before the file is cut, so a crash in the upgrade can be made good.

**Test.** `Upgrade.OfTheFirstReleasesStateIsRefusedOnceThePoolHasGrown`, on a file that 0.1.0 wrote.

**Cost.** A much changed `duration_s` is refused too, until `ranpool upgrade` has run. Two changes that cancel out in the file's size would still pass, as they did in 0.1.0.
