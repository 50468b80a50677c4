# H556: a site refuses its own key after a wrong one

**Status:** mended

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** It took another site's file, whose version was higher, and stayed cut off when it got its own.

**Cause.** A revocation raises only one site's version, and no file says whose it is.

**Fix.** A file's version counts only once the site has heard the pool under it.

**Test.** `faults.site_takes_its_own_key_after_a_later_one_of_another_site`.

**Tried.** Naming the site in the file was rejected, since 0.7.0's files would not have it.
