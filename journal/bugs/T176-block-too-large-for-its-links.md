# T176: a block too large for its site's link or a port was granted and missed for ever

**Status:** mended

**Found by** a model that simulated blocks of 150 kB behind a site's link or a port of 1 Gbit/s. No admitted slot was on time.

**Cause.** A site's oldest block, and a slot's first at a port, went whatever its size.

**Fix.** A block whose samples alone could not arrive before its last useful result is refused, for `site_link` or `port`. The bound left no time for decoding until [T1152](T1152-block-just-under-the-links-bound.md).

**Test.** `server.OneHost.ABlockThatCouldNeverCrossItsSitesLinkInTimeIsRefused`.
