# H7000: a MAC that insists on a later block stops a pool whose memory is full

**Status:** mended. 0.7.1 has it too.

**Found by** a model's check of the clients' record, in the mix `grow` with seed 748108 and `pool.held_mb: 0.2`.

**How it showed.** 199 acknowledged blocks were still held 2.7 s after the faults had healed, and nearly every attempt was refused for memory. None was lost, but none would have been delivered.

**Cause.** The servers were full of blocks that waited behind open ones. That is foreseen: the block at a user's mark always has room. But that room helps only if the MAC offers that block. This MAC kept up to 60 blocks open, and resent one of the last few nearly every time. Each was refused, stayed open, and was chosen again. In the last 3,000 slots, each of 23 users had 790 to 1,320 refusals, on 7 to 14 blocks, and they had two ACKs in all. The MAC still claimed the older blocks, so the site could not give them up. Nothing was ever freed. The interface says that a UE's oldest block goes first, but does not demand that the MAC offer it. The site's own memory already allowed for such a MAC, and the servers' did not.

**The first guess was half right.** It was that the servers refused the resends which would free them. Those were hardly ever offered.

**Fix.** The site knows when a stream waits for a later block: it was refused before, the MAC offers it again while the block at the mark is idle, and all below the mark is synced. Its plan entry says so (`kInsistedOn`), and the site's pause after a refusal for memory does not hold it back. While a server hears the upper node, it admits such blocks up to 4 MB beyond `pool.held_mb`, out of the reserve that it already had. Many users could fill that together, so beyond it each shard lets one user go on, until that user's stream moves or a second has passed. An application that is away or does not sync gains no room by this.

| Option, judged by reading | Why not |
| --- | --- |
| Demand the oldest block in the manual | The interface allows any order, and acknowledged blocks would wait for ever on a MAC's mistake |
| Give up the block at the mark | A site gives up no block that its MAC claims |
| The server decides alone, by `waited` | It cannot tell this from a fade at the mark, where refusing later blocks is right |
| Only the shared 4 MB | The same stall returns with more users |
| Only one user at a time | It frees one window after another, though there is room for all |

**Tests.** `custody.InsistingMac.*` has a MAC that sends its newest block first. Without the fix, none of one user's 64 blocks is delivered, nor any of eight users' 512. With it all are, and no server holds 7 MB of their 13.

| The seed, live in stretched time | Plays | Failed | Acknowledged blocks in a play |
| --- | --- | --- | --- |
| 0.7.1, with the harness of that release | 1 | 1, with 202 blocks held | 883 |
| Before the fix | 3 | 3 | 492 to 1,434 |
| With it, two plays in each split | 4 | 0 | 3,715 to 4,577 |

The rig's own MAC always resends its oldest block first, so no simulation could show this, and none changes. [H7001](H7001-mac-insists-beyond-the-third-copy.md) is what is left.
