# H66: the removal of a server that was moved into `spares` is ignored

**Status:** mended

**Found by** a model, on real processes. The fix of [L76](L76-emptied-store-passes-for-whole.md) caused it.

**How it showed.** A dead server was moved into `spares`, and `remove --force` exited with 0. A rebooted site's users then waited for it without end, in 3 plays of 3. So they did if it had been removed first, and a command from the edited folder came before the upper node had read that.

**Cause.** The upper node believes only a removal that has a date. A spare with no address lost its date, and removing a node that was out already gave it none.

**Fix.** An edit leaves the date of a removal alone, and `remove --force` always gives one.

**Test.** `faults.dead_servers_are_listed_as_spares_and_then_removed`, and `servers_are_removed_and_listed_as_spares_while_all_hosts_are_off`.

**Cost.** `remove --force` of a spare that has never run is now a change of the map.
