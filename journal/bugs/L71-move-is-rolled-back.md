# L71: a site moves back and its application is restored, and the second host's blocks are lost in silence

**Status:** mended

**Found by** a model that followed the operator's procedures on real processes. It needs no fault.

**How it showed.** A move was rolled back: the site returned to its first host, which had not rebooted, and the application got its backup from the move. About 790 blocks were gone with no gap or alarm, and up to 549 numbers were used again, in 8 plays of 8.

**Cause.** The site's old memory and the backup agree, so its marks showed nothing. The servers knew that the application had been further, but that was acted on only for orphans.

**Fix.** A `Welcome` has the sum of generations that the servers were told of. A site whose memory gives less is in doubt: it hands its blocks over, and its users become orphans and end with gaps. The first fix missed [L74](L74-unsent-leaves-hide-an-old-memory.md).
The witness is the one of [L53](L53-backup-reuses-numbers.md), and has its limit.

**Test.** `faults.site_moves_back_and_its_application_is_restored`.

**Cost.** 8 bytes in a `Welcome`.
