# Health checks, and nodes that move

## The problem

A supervisor could tell only that a process existed, or had to parse `/metrics`. Names were resolved once, so a container that came back at another address was sent nothing until every peer had restarted.
Two things already worked: a name that failed at the start was tried again, and a spare could be removed and added at another address.

## What the checks say

`/healthz` decides restarts, so it counts only what a restart mends. If it counted silent peers, one failed switch would restart the whole pool, and drop every copy that is in memory.
It reads the time of the node's last act, which the history already keeps, so the slot path does no new work. The price is that one stuck shard of several is not seen. Its sites leave it for silence all the same.

`/readyz` is made of gauges that existed. They outlive a process, and `hears_nobody` takes 3 s, so a node that had just started would have looked ready. It must therefore also have received and sent a datagram in this life.

## Finding a node that has moved

Only the last option was built. The counts are computed for Kestrel's 284 processes, which have about 23,000 pairs of a node and a peer's name.

| option | why not, or why |
| --- | --- |
| Take the address that a datagram came from | The keyed check does not cover it, so a replay from elsewhere would turn a node's traffic away |
| The node writes its address into the map | Sites may only read the map, and a restart would need the store |
| Look every name up every second | 23,000 look-ups a second, for good |
| Look a name up when its node falls silent or restarts, after waits of a quarter of the time since, up to 30 s | At most 770 a second at rest, since a site does not hear most servers |

A late name that changes which servers share a host ends the node that learns it. A move must not do so, or one wrong record would stop the pool. It need not either: a server that starts at another's address computes another fingerprint, so nobody gives it a copy. A fault test plays that.

Not done: a server that leaves or joins a shared host under load. That needs the hosts out of the fingerprint.

## The exact rules in 0.7.0

A peer looks the name up every second after the node has fallen silent or restarted, then ever more seldom, and every 30 s after two minutes. It keeps the last address while the name does not resolve. It stops asking while it has heard one life of the node for two minutes.
