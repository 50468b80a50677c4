# H75: a rebooted site serves nobody while only servers with new disks answer

**Status:** mended

**With the [ledger](../ledger.md).** New users take their generation from the ledger, and service waits for no witness. The pool pages, since the site and two failure domains have failed. `faults.site_reboots_beside_two_servers_with_new_disks_while_the_third_is_off` plays it. The rest of this file describes 0.6.0.

**Found by** a model that checked its own record on real processes. It is the price of [L53](L53-backup-reuses-numbers.md)'s fix.

**How it showed.** All hosts lost power. Two of three servers returned with new disks, and the third stayed off. The site had no ACK until that one started, in 2 plays of 2. 0.5.0 serves. Nothing is lost.

**Cause.** No server that answers could show that the application is from a backup, so new users might get numbers that were used before.

**Fix.** None. The upper node sees the same as in L53, where serving gives blocks another user's bytes. Start or remove the silent server, as the log says.

**Test.** `faults.site_reboots_beside_two_servers_with_new_disks_while_the_third_is_off`, which is marked as open.

**Cost.** None.
