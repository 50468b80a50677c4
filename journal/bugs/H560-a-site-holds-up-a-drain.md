# H560: a site that hears nothing holds up its servers' drains

**Status:** mended

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** The drain never ended, even after the site was removed, and nothing named it.

**Cause.** Each plan set the drain back, without bound.

**Fix.** After 500 ms in which two other failure domains could have served, the server names the sites that have stayed, and takes no more of their work. It takes it again if those servers go.

**Test.** `server.SmallPool.ASiteThatWillNotMoveHoldsUpADrainOnlyWhileItHasNowhereToGo`.

**Cost.** A site that can reach only the drained server and one other loses its uplink, where the drain used to hang.
