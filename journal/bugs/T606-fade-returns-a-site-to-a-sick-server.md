# T606: a short fade sends a site back to a sick server

**Status:** mended

**Found by** a model that stressed 0.7.0 on live servers in stretched time.

**How it showed.** After a fade of 15 ms, a tenth of the site's slots were late for 4 s. Now none is.

**Cause.** 64 failed decodings ranked the healthy owner below a server that had failed an exam.

**Fix.** Failed decodings are the mildest fault, so they bring only a good server into the pair. For 25 ms after each blame the standby may own the site even if it is sick, in case the decoder is really dead.

**Test.** `du.Fade.SendsNoSiteBackToASickServer`.
