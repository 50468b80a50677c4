# How a server hands over once its name points elsewhere

## The problem

A host may be replaced by pointing its name at a new one. The old host can then send, but every answer goes to the new one. A hand-over needs answers. In [L651](bugs/L651-server-replaced-by-name-hands-over-nothing.md), 64 to 79 last copies stayed in the old spool.

## The options

Only the last was built. The others were dropped on reading the code.

| Option | Verdict |
| --- | --- |
| Exit with 4, and tell the operator to `salvage` | It is true and cheap, but the promise is that the node hands over by itself |
| Answer each datagram at its source address | That address is not authenticated, so whoever replays a fresh datagram steers the traffic. It also adds work to every packet |
| Write the old host's address into the pool map | If the old host dies meanwhile, its replacement stays deaf until somebody mends the map |
| Upload the spool to the replacement | It needs a second protocol, and a server restores a spool only as it starts. Blocks in memory would be left out |
| A sealed, dated request to answer elsewhere, which lapses | Chosen |

## The choice

A retired server that is listed by name and has blocks sends its address ten times a second, as a kind of path probe. Servers and upper nodes send there until 0.5 s after the last request. That is what happens anyway when two hosts have one address, so the protocol meets no new case.

Sites follow no request. At first they could make none either, since a site's key could then aim its downlink at another host. That left last copies behind ([L849](bugs/L849-site-whose-name-has-moved.md)). Now a peer sends a random cookie to the address that a site names, and follows only requests that repeat it. The cells of the replacement are off the air meanwhile.

A request counts for 60 s by the hosts' clocks. A host whose clock is further out hands over nothing, and says so as it exits.
