# H43: a server that is restarted on the host of a joined spare puts both copies on one host

**Status:** mended

**Found by** a model that retested H37's fix on real processes, with time stretched 10 times. That fix brought it in, and names it as a cost.

**How it showed.** A dead server's address was given to the host of a spare that had joined, and the server was started there. It ran, and 121 blocks were acknowledged while only that host had servers. Before that fix none is.

**Cause.** `require_one_domain` in `daemon/preflight.cpp` lets a configured server ignore every spare, even one that is `in` and running.

**Fix.** A server also refuses beside a spare that is running, which it tells by that spare's port being taken. A spare that is not running refuses at its own start.

**Test.** `faults.server_is_restarted_on_the_host_of_a_joined_spare`.

**Cost.** None.
