# H45: a joined spare that is given another address never starts, or runs deaf on the old one

**Status:** mended

**Found by** a model, on real processes with time stretched (`moved_spare.py`).

**How it showed.** After `remove` and `add` at a new address, each start was exit 3, "cannot listen". With only a new port it ran on the old one, and heard nobody.

**Cause.** `add_joined` never asked the pool map if `joined.json` had an address for the node, and a running node did not notice that the map had moved it.

**Fix.** A dry run asks the map, and so does a start if the host lacks the saved address or its UDP port is taken. A running node that the map has moved saves that, and exits with 3 to be started again. Other starts still do not wait for the map.

**Test.** `faults.joined_spares_host_gets_another_address`, `joined_spare_is_given_another_port` and `joined_spare_leaves_a_port_that_is_taken`.

**Cost.** One more start after a change of port.

**Tried.** The first fix looked only at the saved address's host. A model found that a spare whose old port was taken still never started.
