# H1420: a host that never reached the store retires its replacement

**Status:** mended

**Found by** a model that tested the fixes for 0.7.1 on the real programs.

**How it showed.** A server ran on a new folder only while it could not reach etcd. Its host was cut off and replaced. When it got its cable back for a moment, it ran on, and its replacement exited with 4. If the old host had reached the store first, it was the one that exited.

**Cause.** By reading. `TurnKeeper::place` orders a node's folders by when they reach the store. One that is neither entered nor retired passes for the newest, and retires the entered one. [H851](H851-forgotten-host-retires-its-replacement.md) and [H904](H904-restored-store-lets-the-old-host-win.md) mended that for folders which the store had forgotten, but it has never seen this one.

**Fix.** A new folder [serves only once the store has entered it](H2502-brief-host-retires-its-replacement.md). One that never reached the store has served nobody, and counts as a new host when it returns.

**The fix of 0.7.1.** A server entered its folder together with the pool's time at which it first ran from it, and an unknown folder that began before the entered one retired itself. A host that restarted before it had served for a second still passed for a new one. The rest of this file is about that fix.

**Tried.** Comparing the life in which an upper node first let the host serve. The test still failed in most runs, since its old host is often unplugged before it has heard anybody.

**A wrong first version.** A server waited for the pool's time before it entered its folder. Servers that start alone have none, so `faults.retired_server_hands_over_the_last_copies` failed. It now waits for four looks at the store.

**A wrong second version.** Uptime counted from the server's first turn. A start waits for a silent store before that turn, so a host that was replaced meanwhile seemed the younger. The test failed in 5 of 24 runs. Uptime now counts from before that wait. The quick looks that a young start asks for no longer count among the four, of which healthy servers had used up to three.

**Test.** `faults.host_that_never_reached_the_store_returns_as_a_new_one` and `faults.replacement_serves_only_once_it_reaches_the_store`.
