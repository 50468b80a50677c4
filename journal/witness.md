# Searching schedules in which a node runs twice

**The problem.** The ledger is for restored, cloned and replaced nodes, and the search could draw none. A history has one timeline a node, and the rig's devices derive a block's bytes from its number, so a clone would send the same bytes and hide the worst case.

**Options.** Teaching the history and the checker about two hosts of one node would have touched every rule. It was not tried. `src/rig/witness` instead puts a small MAC and a small application around the shipped nodes, on the simulator's machines, network and map, and they report to one record.
A schedule takes about 85 ms of CPU, on a loaded host.

**What it found.** A model played 76,000 schedules while the code was still changing, so they are not of one commit, and only the last 2,000 had every fix. The goal of 100,000 with no miss was not met.
L95 to L98, W54, H90 and H91 are mended. H92 is open. Six of the seven planted switches of the model are found within the first 40 seeds. `ask_nobody` showed in 3 of 1,000 schedules on one commit, and in none of 2,000 on a later one, so no test asks for it.

**Where the verdict changed.** Two kinds of silent loss were at first failures, and are now counted among those that break an assumption: a replacement server, or a replacement site that its upper node never reached, is stopped with its copies when the old host returns.
An excuse for blocks that another host's application had taken was never needed in 1,000 schedules, and was deleted. About one lost block in eight has no page and is excused so, nearly all from hosts that were cut off.

**Wrong guess.** The model asks the servers in one step. L95 and L96 both lie in the time that the real census takes.

## 100,000 schedules on the finished ledger

`ranpool search --kinds ledger` from seed 88000000 took six minutes on 28 cores, and delivered 17 million blocks. No block was freed before an application had it or lost while its site had it, and `deliver` was never repeated or out of order.
Four schedules lost blocks with no page ([L136](bugs/L136-loss-with-no-page-after-a-restore.md)). Three pools of two servers left a site unserved ([H92](bugs/H92-two-servers-leave-a-site-unserved.md)); seed 88021729 needs only one event for that.
These schedules destroy copies and restore applications on purpose. 569,030 blocks were lost with a page. Another 96,313 were lost with none in schedules that the verdict takes to break one of the assumptions.

## An audit of the excuses

These hid a real loss, and 0.7.1 [deleted them](warrants.md#the-search).

The verdict has five excuses for a loss with no page. Two belong to the block itself: when it was acknowledged, its site was a replaced one that the upper node did not hear, or could reach a replaced server. Both are assumption 2.
The other three are wide, since each covers a whole stretch or schedule: a replaced server will return; a site is sealed and is rolled back; an upper node is restored and is cut off from the store.
With those three taken out, 8,000 schedules from seed 91200000 had no silent loss, and 6,687 blocks were still excused. So the wide excuses hide very little, and nearly all that is excused was acknowledged by a host that was cut off and then destroyed.

The same small searches found [L137](bugs/L137-a-user-waits-for-a-block-that-came-late.md) and [L138](bugs/L138-third-copy-freed-after-a-rollback.md), which 120,000 earlier schedules had not. A clean search of 100,000 therefore says little about bugs that need four faults within a few milliseconds.

## The exact rules in 0.7.0

A history cannot tell of a node that runs twice or goes back in time. So the events `restore` and `replace` need `simulation.ends: witness`, which puts two small ends around the shipped nodes, and has them report to one record that no fault touches.
The site's MAC goes through `fapi::Site`, and draws its bytes afresh in each life, so a clone gives the same numbers to other blocks. Each place starts a block in a share `traffic.uplink_load` of the slots. There is no downlink, and no `surge`, `fade`, `clock` or `drain` event.
An operator starts a node again that exits with 4: an upper node after `pool adopt`, and any other from a new folder. `ranpool simulate` prints the nodes' logs and the verdict, and writes no files.

Such a schedule fails if:

- an acknowledged block never reaches an application, though its site kept its memory, or a server was told to free it;
- the application lacks an acknowledged block at the end and nothing pages, unless it is one of the cases in which nothing can. Those are counted apart. They include a replacement that is stopped with its copies when the old host returns, if it is a server, or a site that its upper node never reached;
- `deliver` repeats or skips a number, goes on after an end, or vouches for a block that had no ACK;
- a block comes twice with no flag, or at all though no site went back; or it comes late though every server answered;
- 1.5 s after the last fault a site is unserved, a block is still held, or a retired site has not handed over.

A page is for all of an upper node's sites, so half of these schedules have one site.
