# H27: repeats jam the upper node's port for good

**Status:** mended

**Found by** a model that tested the library before this release, on ports shaped with `tc`.

**How it showed.** After a restart of the upper node, or with an application that synced every 75 ms, about 4,470 acknowledged blocks never came through a port of 1 Gbit/s. A queue of under 60 kB passed no backlog at all.

**Cause.** Both holders sent every unconfirmed block again each 40 ms, at a fixed 2 Gbit/s a server, in datagrams of 42 packets. One lost packet lost the whole datagram.

**Fix.** A holder sends only a reminder, and the bytes again if the upper node says that it lacks them. All servers' repeats together keep within half of `pool.port_gbps`, and slow down by up to 32 times while they get no receipt. A datagram of repeats ends at one packet or one block.

**Test.** `custody.SentAgain.*` and `custody.RepeatPace.*`. The three scripts that found it now miss no block, in stretched time, and a queue of 1 MB drops no packet.

**Cost.** A lost release comes up to 1 ms later. A backlog drains more slowly through a slow port. A single block that is larger than the port's whole queue still cannot pass it.
