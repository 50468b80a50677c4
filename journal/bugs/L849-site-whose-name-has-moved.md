# L849: a site whose name has moved hands over nothing

**Status:** open

**Found by** a model that read what the manual promises against 0.7.0.

**How it showed.** By reading `docs/operations.md`. The site exits with what may be last copies. So does a server on a shared folder, if its spool is on a disk of its own.

**Cause.** The fix of [L651](L651-server-replaced-by-name-hands-over-nothing.md) covers only a server with a folder of its own.

**Fix.** None was tried, for lack of time. The operator can point the name back, or `salvage` the spool.

**Test.** None yet.
