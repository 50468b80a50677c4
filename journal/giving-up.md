# Giving a block up

**Problem.** Every real MAC stops after a few tries. The mark then never moved: a MAC that dropped its fourth block had 66 acknowledged and 3 delivered, and could not release the UE.

## How the pool learns of it

| Option | Verdict |
| --- | --- |
| Infer it from a full window, or from a block that is not scheduled for a while | rejected: that is a silence. A MAC that puts new blocks first, or has no room for a wide retransmission, looks the same, and would lose a block that it still sends. It is the fallback for a MAC that says nothing, and that MAC can object: [L7](bugs/L7-mac-gives-up.md) |
| `Ues::give_up`, and `Ues::release` for all of a UE's blocks | chosen. The unchanged MAC has all 66 delivered when it releases the UE, and not before. With the call, 99 of 100 are delivered and the stream never stops |

## How the endpoint learns of it

| Option | Verdict |
| --- | --- |
| The mark jumps, and the block is found missing | rejected: it reads as a loss, and a copy that was decoded too late would be delivered as acknowledged |
| Each mark carries its holes | rejected: the site must then remember holes below the mark until they are safe, without bound |
| The mark waits, the site repeats `GivenUp`, and `Safe` moves the mark | chosen: a mark keeps its meaning, and the endpoint keeps no state. Each run of holes costs a round trip and a sync |

A 0.3.0 window had no room for a second bit a block, and its padding cannot be trusted to be zero. So `next` became a count, and a window is converted as it is opened.
The rig's window needed nothing: a block that is neither acknowledged nor in a process is given up.

**Wrong guess.** "Below the mark" had meant "acknowledged", so a MAC that sent a passed gap again would have heard `kPass`. A window now counts the ACKs just below its mark.

**Deleted.** A site whose MAC had forgotten its UEs threw its third copy away if a window had a hole. It now gives the holes up.
