# S8203: a site accepts a retired key until it has its new file

**Status:** mended

**Found by** a model that followed the operator's manual on real processes.

**How it showed.** From 7 s after `keys retire`, a site took 25 datagrams of a server that had been shut out, and refused none.

**Cause.** Only holders of `master` read the record, and a site cannot work out a master's name.

**Fix.** The record [lists the names of the sites' keys](../the-store-orders-keys.md#sites) for the last three masters. Sites and DUs read it, keep a copy in their folder, and accept nothing under a key of a master that the pool has left. That covers `keys enter` too.

**Test.** `faults.site_refuses_the_retired_key_before_it_has_its_file` fails with 0.8.0. `ops.Record.ASiteTakesNothingUnderAKeyOfAMasterThatThePoolHasLeft` has each step's file.

**Cost.** A site's process has two more threads, and reads one more key of etcd each second. By arithmetic the record grows by up to 48 bytes a site. Opening a datagram tests one more flag, which was not timed.
