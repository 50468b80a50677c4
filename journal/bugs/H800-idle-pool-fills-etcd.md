# H800: an idle pool filled etcd

**Status:** mended

**Found by** a model that tested the fixes for 0.7.1 on the real programs.

**How it showed.** With 240 sites, each turn rewrote 12.2 kB. That projects to etcd's default quota in 2 to 3 days with 20 upper nodes. With a lowered quota, `pool drain` exited with 3, and a restarted upper node got no turn.

**Cause.** To narrow [W463](W463-backup-of-the-last-turn-is-restored.md), each upper node took a turn every 30 s. A default etcd keeps every revision.

**Fix.** That is undone, so W463 is as wide as in 0.7.0. [H703](H703-no-takeover-without-most-servers.md) had come to rely on those turns to show a split. So a node with shared storage still takes them, but only while it misses both a server in service and an upper node.

**Test.** `upper.Runs.AnIdleNodeWritesNothingToTheStore`.

**Cost.** A dead server beside a dead upper node looks like a split, so those writes went on: see [H1050](H1050-lasting-faults-fill-etcd.md).

**A wrong first test.** It let the servers and the site fall silent for the 65 s, and failed with the fix too. Such a pool is not idle, and its page belongs in the store. Now they keep reporting. No second model has checked that change.
