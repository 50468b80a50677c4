# Blocks of 150 kB

**Problem.** Four layers on 273 PRBs make a block of 147,483 bytes, and NR allows 159,749. A datagram had 60,000 bytes, an eCPRI message has a size of 16 bits,
and one lost piece lost its datagram. At an MTU of 1500 such a block has 106 pieces. The shares below are for 150 kB and 1% of packets lost at random.

| Option | Arrives at the first try | Verdict |
| --- | --- | --- |
| Longer datagrams, and nothing else | 34%, computed | not built. Repeats would get each block through, but `RepeatPace` takes a loss of over a quarter for a full port, and falls to a 32nd |
| Segments in the protocol, which add up over repeats | 34%, and 99% by the second, computed | not built. It converges at any loss. But a submission is never repeated, a copy's repeat goes to another server, each segment pays for a keyed check, and four receivers need state |
| Longer datagrams with one XOR piece for each 16 | 92%, computed, and tested on the real `Joiner` | chosen. No node knows of it, and a block arrives in one piece of memory. It adds 7% of bytes at 1500 and 12% at 9000, to long datagrams only |
| The same with Reed-Solomon | 99.5% with four pieces more, computed | not built: a new library for a rate of loss at which the fronthaul has long failed |

Since then, a submission at an MTU of 4,000 or more travels [in parts](downlink-path.md#parts), without parity.

Parity gives out under heavy loss: at 5%, about one long datagram in four arrives, and at 10% one in a hundred. Blocks then wait on their holders.
Parity that overtakes its pieces is not kept. Other datagrams pay 4 bytes for each piece, and nothing if they fit a packet.
A message's size takes eCPRI's three reserved bits, which only the office's datagrams ever set.

**What had assumed 37 kB.** The mask of code blocks to skip and the site's mask of `DecodedPart`s had 64 bits. A handover forgot its debt at each slot, so large blocks would have exceeded its pace.
Repair, repeats and the spool already paid a large block off over later slots. The reserves of memory follow the samples that a port carries, and layers need as many antennas, so a block's share of those is as before.

**End to end.** One device sent a file of 100 MB in 679 standard blocks of 147,483 bytes. The office lost 1% of its packets, a server was killed, and then all three while the upper node was away.
Time was stretched 60 times on a loaded machine. All four runs delivered every block and kept promises 1 to 4. The loss made 1.0 to 1.5% of admitted slots late.

| Transport and MTU | Attempts missed | Copies read back from spools | Blocks decoded again |
| --- | --- | --- | --- |
| UDP, 1500, no bundles | 10 | 265 | 9 |
| UDP, 9000 | 7 | 242 | 7 |
| DPDK over memif, 1500 | 8 | 258 | 7 |
| DPDK over memif, 9000 | 7 | 250 | 9 |
