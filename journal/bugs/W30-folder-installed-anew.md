# W30: installing a site's folder anew during a planned stop gives false gaps and the alarm

**Status:** mended

**Found by** a model that retested a fix of [L31](L31-old-state-trusted.md) on real processes. That fix brought it in, and no release had it.

**How it showed.** The pool was stopped, and the site's folder replaced while its state stayed. The start gave four gaps of unknown length and the alarm, in 3 plays of 3.

**Cause.** A note that had gone put the state in doubt, and only the note said that the site had stopped.

**Fix.** The state remembers that too. Its users carry on if the upper node knows no later start of it.

**Test.** `faults.folder_of_a_site_is_installed_anew_during_a_planned_stop`.

**Cost.** If the upper node's folder is installed anew as well, the users end with gaps ([W32](W32-planned-stop-is-forgotten.md)).
