# W24: `ranpool upper` numbers from 0 again if `carrier.users` changes across a reboot

**Status:** mended

**Found by** a model that tested the operator's tools of 0.4.0.

**How it showed.** It started with a second, empty cursor file, though the manual says that it does not start.

**Cause.** A cursor file's name holds the users of a site, and a file of another name was taken for another pool's.

**Fix.** With no file of its own, it exits with 2 if it finds this pool's file for another number of users.

**Test.** `faults.count_of_users_is_changed_across_a_reboot`.

**Cost.** After a first start with a wrong size, that file must be removed.
