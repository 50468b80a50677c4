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

## The exact rules in 0.7.0

The count of 200 and its exceptions are gone: see [asking the MAC](asking-the-mac.md).

A user's later blocks wait for an unacknowledged one, and 64 from it on stop the user. So a MAC that stops sending a block says so, with `Ues::give_up(ue, seq)`; `Ues::release` says it for all of a UE's.
A block that the MAC has left out of 200 requests since its NACK is given up too, unless `Site::will_resend` claims it, if something waits for it: a drain, a UE that may not start a block, or a later block that has an ACK or is being refused.
The count starts again whenever the UE resends a block, in any order, or other UEs' retransmissions leave no room. It stands still while the site is joining or the pool decodes none of its blocks.
While the site's credit is short, only requests that start a new block count, and only against the oldest block that is waited for and those that the credit had room for.
Only a block that full memory keeps behind an older one does not start that one's count again, since neither could ever go.
The endpoint calls `Application::given_up`, which by default calls `gap`, and goes on. That is no loss and raises no alarm, and a copy that a server decoded too late is freed.
Only a copy that the site had sent before a crash is still handed over, as late and in doubt. The user's window moves on once the application has synced the gap, and one sync covers all the gaps that it has.

`ranpool_mac_gave_up_total` counts such blocks at the site, and `ranpool_given_up_blocks_total` at the upper node.
