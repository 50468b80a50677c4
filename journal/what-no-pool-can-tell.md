# What no pool can tell

These are claims that no fix is possible. Each gives two histories that need different answers, and in which every node that is left sees the same. Models wrote them.

Two of them rest on a premise, **service**: a site and two failure domains go on acknowledging blocks while the upper nodes and the map's store are away. A lease from the store would end both exceptions. It would also make each outage of the store an outage of every cell.

Two other models, which wrote none of the code, gave the verdicts. Their rule was that waiting or refusing is a fair price, so they do not grant **service**.

## Storage that returns an entry without its block

In one history the application keeps a block. In the other it loses the block and keeps its entry. The pool reads only entries, which are the same in both.

**Verdict: holds.** Storage that confirms a write and loses a part of it has lied, and no wait would show that.

## A site that was given up, with two servers that cannot learn it

A site and two servers are cut from the store and from the site's present upper node. In history A those are merely down. In B the operator has removed or replaced all three, or has accepted the page for them. The three receive the same in both. By service they acknowledge in A, and so they do in B.

Then all three are destroyed. In C they were destroyed when the cut began, and acknowledged nothing. The rest of the pool receives the same in B and C, and only B has lost blocks. It could page in both, but that page is the one that the operator has already answered.

If they are reconnected first, their blocks come as recovered, even after a settled end: in C that end was right. A store that has gone back, and a replaced upper node that cannot reach the store, tell the servers what they would tell them in A, so they count as a cut.

**Verdict: fails.** The three could refuse in both A and B, by the lease that is named above. [A lease](leases.md) has mended [L840](bugs/L840-given-up-site-is-served-beyond-a-cut.md). [L1004](bugs/L1004-former-upper-node-renews-leases.md) is mended too. The next section has the rest.

## A replaced pool that runs on

A site, its upper node and most of the servers are cut from the store and from every other node. In history A the store and the other servers are down. In B the operator has replaced the nodes of that side and has accepted the page, while the old hosts run on together. That side receives the same in both. The uplink must outlast any outage of the store, so it acknowledges in A for any length of time, and so it does in B. A pool that refused whenever the store and one server are away would only move the case: the side then has all of the servers, and A is a single fault.

In C the old hosts were destroyed at the cut. In B they are destroyed at any later time. The new nodes receive the same in both for ever. So a pool that pages for B's last blocks can never clear its page in C.

Only the operator can tell B from C, by looking at the hosts. So `ranpool pool accept` refuses while most servers are silent or were replaced, names them, and goes on only with `--powered-off`. etcd's `--force-new-cluster` and Pacemaker's manual fencing put the same duty on the operator.

**Verdict: holds for a whole pool,** given that the uplink outlasts any outage of the store, and that `accept` clears a page. It did not cover an old upper node beside only two of many servers, whose history A is no single fault. That side now refuses, which has mended [W415](bugs/W415-replaced-nodes-that-cannot-learn-it.md). Between half and all of the servers, serving is a choice: it lets the uplink outlast the store and a server together, and the refusal of `accept` covers it.

## A second host of a server that nobody who is left has heard

In history A a site and server 1 lose power and their disks, while server 0 runs on and holds nothing. No block is lost, and one domain's failure must not page. In B a second host with server 0's name and key acknowledged a block with server 1, and is destroyed with them. It never wrote a folder of its own to the store, as when it runs from a copy of the first one's disk. Server 0, the store and the upper node receive the same in both.

The site could refuse every boot that the ledger has not recorded. But to the site, B is a restart of server 0 while the upper node is away, and service needs that ACK.

**Verdict: fails.** Its last paragraph names a refusal that rules B out. This is mended as [L841](bugs/L841-unheard-twin-of-a-server.md).

## A site's host goes back with its memory

While the upper node is away, a site's host pauses or its process crashes, its servers are destroyed, and it goes on. That is history A, and the third copies have lost nothing. In B all of the host's memory and disk was saved at that moment. The site acknowledged more, and was put back after the servers' loss. Those ACKs were written only to that host and to the servers, so every bit that is left is the same in both, for ever.

State that is put back as files is [told apart](bugs/L406-old-state-serves-at-once.md).

**An earlier verdict was that this fails,** since a pool that cannot know may page in both. That was built twice and undone, because A is ordinary: a crash of all processes, a stop with a faded phone, or a stall beside two dead servers. Each needless page was then filed as a bug. The two histories can have only one answer.

**The claim now** is that B is outside the fault model. All three copies are destroyed, and the site says that its memory is whole when it is not, so it lies about its past. The pool says what is true in both: a ticket, that only the site's own word covers that span. [L842](bugs/L842-snapshot-of-a-sites-memory.md) has the other answers and the tests.

**A second model's verdict: holds.** While the upper node is away, an ACK leaves a trace only on the site and its servers, so no node that is left can tell A from B. The ticket is built, and its tests play both histories. The assumption is wider than this pair, since it does not ask that servers be lost too. By reading, it has to be: only the site knows whether an ACK came in time, so a site that was put back can give up a block that it had acknowledged, and sound servers then free it. That case raises no ticket. Nor does a skip of under 100 ms, and a crash of the upper node within 250 ms can lose one.

## An end whose ledger was given up

The pool goes on from a backup, or from an empty ledger. In history A the ledger that was given up had ended a user, and its site had not yet been told. In B it had not ended that user. The new ledger and the site are the same in both, and in B the user rightly goes on. So it does in A. If the operator later adopts the first ledger again, that gets blocks after its end, and `RanpoolLedgerBehind` pages.

**Verdict: fails.** The pool knows of the `adopt` in both, and could end the user in both. This is mended as [W843](bugs/W843-adopted-ledger-serves-an-ended-user.md).

## Every disk and the store are lost

If the sites' memory goes too, every bit equals that of a pool which has not yet started, and a first start must not page.

**Verdict: fails.** No pool can tell the two apart, but it could refuse both until the operator says that it is new. This was [L844](bugs/L844-a-wiped-pool-starts-as-a-new-one.md).

In 0.7.1 `new_until_ns` mended it after a pool's first day. The narrower claim is that a wipe within that day needs a first start with another step, since the operator's copy of the folder is the same in both histories.

**That claim holds,** and it names a fix. That step is now [`ranpool pool init`](first-start.md).

## A blackout of every host

This one pages, so only the loss needs a reason. An ACK is due 2 ms after its slot. No bound holds for a disk's sync, and the product promises that nothing waits for a disk. So at its ACK a block may be only in memory, and a blackout at that instant leaves no copy.

**Verdict: fails.** This is a reason for a design, and no proof: a pool could NACK what is not yet on disk. Promise 2 is kept. The loss was [L845](bugs/L845-blackout-loses-the-last-blocks.md), which [`pool.ack_after: disk`](ack-after-disk.md) mends.

## An upper node that has never started

In history A it would share the others' storage. In B it has its own. The others see the same, and a takeover in B gives its sites' blocks to the wrong application.

**Verdict: holds only for today's settings.** Waiting is the right answer to that doubt. So `pool.shared_storage` now says that all upper nodes share their storage. That mended [H852](bugs/H852-sites-that-no-node-takes-over.md), whose slow application has no proof and no test.

## An upgrade from 0.7.0 with no clean stop

In history A a site returns with its latest state. In B an older copy was put back. 0.7.0 stored no age, and every server has restarted.

**Verdict: holds.** No later release can add to what 0.7.0 wrote. The page says only that a loss is not ruled out, and the manual's drain avoids it ([O1054](bugs/O1054-upgrade-without-a-drain-pages.md)).

## An `adopt` beside an empty ledger

In history A the storage is gone for good. In B it is not mounted.

**Verdict: holds.** The operator's steps have to differ, and one refused start is a small price ([L848](bugs/L848-adopt-before-a-refusal-admits-any-ledger.md)). But a refusal can come in both histories, so `adopt --empty` tells those apart ([L1421](bugs/L1421-adopt-after-an-empty-refusal.md)).

## A block of zeros

In history A a phone sends nothing but zeros. In B it sends a padded block, and UCI that its PDU does not name cuts off all but the padding. The samples are the same.

**Verdict: holds.** A receiver passes both or fails both, and a NACK is a right answer where a wrong block is not. The price falls on test programs: with `block_check: crc`, their zeros passed in 0.7.0 and now fail for ever. They are told that the CRC failed, with no word of the cause ([W612](bugs/W612-uci-of-zeros-fills-a-block.md)).

## A link whose rate falls

In history A the link keeps its rate. In B it falls to a tenth. The histories are the same until the first samples queue, and four slots have been granted by then.

**Verdict: holds for those slots.** To refuse in both would leave any link unused, since it could fall to any rate. It does not cover the fifth slot, whose wait for more evidence is a choice, or those that are late again afterwards. This is open as [T4](bugs/T4-slow-link-late-again.md).

## A machine that is paused with all its clocks

In history A a site hands its radio slot N in time. There must be such a history, or the site never airs. Before that call the program reads something for the last time: a clock, a socket or memory. History B is the same up to that read. The machine is then paused for a second, with every clock in it.

The program is in the same state in both, and reads nothing more, so it makes the same call. That is right in A, and a second late in B. Waiting or refusing does not help, since whatever the program waits for is one more read, and B's pause comes after it. A program that refuses in both never airs.

The same holds for an upper node's call of a `Receiver`, with a successor that takes over during the pause.

The argument covers one call. A round trip before each call can stop those after it, and [0.7.1 did that](paused-machines.md) for a site. But one old slot breaks promise 4 as eight do. Only what is called can make the count zero, and whatever stops the one stops the rest. So the radio refuses by its own clock, and a `Receiver` fences by number ([W846](bugs/W846-paused-machine-airs-several-slots.md)).

**A second model's verdict: holds.** Every program has a last read before the call, and the pause can follow it. The contract is built: `transmit` returns a refusal, which the site counts and reports as blank. The pool cannot check that a radio keeps it. The assumption is needed only on a machine that can be paused with all its clocks, and for a `Receiver` only where another upper node can take its site. To delete the round trip was a choice that the argument does not force, and a radio with no clock of its own is worse off for it.

## A faulty site on a shared link

Sites 0 and 1 share a link, and site 0 is honest. In history A so is site 1, the link has room, and the pool admits a block of site 0 in slot N. There must be such a history, or the pool serves nobody. History B is the same until site 0 has the grant. Site 1 then sends raw packets at its port's full rate until that slot's deadline. They are addressed to no node, and fill the link's queue.

Every node has received the same in both when the grant is sent, so the block is admitted in B. Its samples then wait or are dropped in a switch that no node controls, and it is missed. Site 1 can do this in any slot, or in a random hundredth of them, and be quiet in between. No probe, vote or smaller grant reaches it, since it ignores grants and holds no key that the switch checks. A pool that refuses in B refuses in A too. One that stays away for good after such misses lets site 1 end site 0's service, which is no better.

So no program keeps promise 5 beside a site that breaks the protocol on a link that does not police it. A site that only lies about its round trips does less than this one can. The argument does not say that this one lie cannot be found out: a server that varies its grants might find it. It says that doing so would give no guarantee ([S567](bugs/S567-one-site-hides-a-queue.md)).

**A second model's verdict: holds.** The grant leaves before the flood begins, and only the switch can stop packets that no node sent by the protocol. The argument needs only that the network keep each site's share of a link from the others. Ports that together fit the link are one way, and a fair queue for each port is another, which keeps the gain from sharing. The manual tells the operator, and no command or alert does. No test plays a flood, as [the replaced tests](replaced-tests.md#the-changes-since-071) say.

## A second model's verdicts on replaced hosts

### An old majority

**The argument of [W415](bugs/W415-replaced-nodes-that-cannot-learn-it.md) holds for a side that has every server,** whose history A is an outage of the store alone. The new nodes cannot tell B from C either, so only the operator can clear the page. For fewer servers it rests on the choice to outlast the store and a server together. With shared storage it is a choice too, since the storage can show that another node has the claim, and 0.7.1 asked it.

**It does not excuse a refusal that lapses.** The first refusal of `accept` counted the servers that the new node knew at that moment. On real processes, two of three servers were cut off with the old upper node, and one spare was added, as it must be for the rest to serve. Two of four were then not most. A plain `accept` cleared the page, and the old side went on acknowledging. The new node can tell that history, since it knows that it added the spare. It can count by the servers that it had when the page began, or refuse whenever the unheard ones span two failure domains.

A host that is replaced under the same folder id passes for a restart, so there the duty is the operator's with no refusal.

### A host that never reached the store

**The argument of [H2502](bugs/H2502-brief-host-retires-its-replacement.md) holds with another history B.** A third host that is installed only when the first returns can be told from it, by its uptime or by the lives in its folder, and 0.7.1 did that. Let the third host instead be started early and unplugged, and be given the address later. It is then bit for bit the first host, and it must take the place.

No block is at risk in either. But a host that never served can still retire its replacement by getting the address for a moment, which is how [H1420](bugs/H1420-unentered-host-retires-its-replacement.md) showed. That server is then out until the operator starts one of the two from a new folder or gives the first the address for good.
