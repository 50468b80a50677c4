# H11: a server whose interface is made anew never gets multicast again

**Status:** mended

**Found by** two models, which tested the wire and reviewed the code of 0.3.0.

**How it showed.** After each server's interface was removed and made again, the site had no ACK. With one server that got no multicast, a site changed its pair 60 times in 300 slots, and with two it could miss 55% of its attempts.

**Cause.** `live/socket.cpp` joins its groups once, and a membership dies with its interface. `ru/pair_chooser.cpp` probes by unicast, and one answer makes a server fit again, though plans go by multicast.

**Fix.** Once a second a server looks for its address's interface, and joins again if that is a new one. A site passes over a server that was taken for a probe's answer and then echoed no plan: for 25 ms, and twice as long each time, up to 4 s.

**Test.** `faults.servers_interfaces_are_made_anew`, `sites_stay_away_from_servers_without_multicast`, and `ru.PairChoice.AServerThatAnswersProbesAndGetsNoPlansIsTriedEverMoreSeldom`.

**Cost.** A server that gets multicast again may wait 4 s for its sites.
