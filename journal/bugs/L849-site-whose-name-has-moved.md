# L849: a site whose name has moved hands over nothing

**Status:** mended

**Found by** a model that read what the manual promises against 0.7.0.

**How it showed.** By reading `docs/operations.md`. The site exits with what may be last copies. So does a server on a shared folder, if its spool is on a disk of its own.

**Cause.** The fix of [L651](L651-server-replaced-by-name-hands-over-nothing.md) covers only a server with a folder of its own.

**Fix.** A site asks for [a detour](../detours.md) as a server does, while it has third copies. Its peers follow only to an address that has returned their cookie. On a shared folder, where both hosts have one id, a node keeps the number of its last life beside its own spool or state. If the folder has a later one and the name points elsewhere, it starts only to hand over.

**Test.** `faults.site_whose_name_has_moved_*_with_the_last_copies`, `faults.server_whose_name_has_moved_boots_on_a_shared_folder_with_its_own_spool` and `live.Detour.IsTakenForASiteOnlyToTheAddressThatGotTheCookie`.

**Cost.** The replacement's cells are off the air during the hand-over and for 0.5 s more, as if the name had been pointed back. A site with no state file asks for only 5 s of each minute, since it runs on until it is done.

**A wrong first version.** A process kept one cookie for each peer, so only its first site handed over. A model that tested the fix found that.
