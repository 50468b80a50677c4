# `accept` and `adopt` name what they are about

## The problem

In 0.7.0 each was a flag in a site's turn, which covered whatever the node had when it read the flag. Four scripts lost blocks or hid a loss that way ([L455](bugs/L455-accept-covers-later-losses.md), [L456](bugs/L456-adopt-covers-later-starts.md)). The commands had to stay as they are typed, so they cannot take a name as an argument. They must find it.

## Accept

| option | verdict |
| --- | --- |
| Store the command's time, and cover the pages from before it | Clocks may be wrong, and a page's start is not saved |
| Let a node obey only if it was paging before it read the flag | A node that is cut off from the store reads it after a later page |
| Ask each node's metrics port | The command reaches only the store today, and a stopped node's page could not be accepted |
| Nodes show their pages in the store, and the command copies the names | Chosen |

Each of the three pages is accepted by itself. A name is a digest of the unsettled runs, or of the missing gaps, so a node's next life knows it too. A present run that is silent may serve again, so its page's name also has the life and the silence. A name counts only in the ledger's latest turn, and using it takes another turn. So a restored store cannot bring it back.

A script can see a gauge before the store has the page. The first version held the gauge back until then. That delayed pages, and a test that wants one within 1 ms failed. Now the command waits 250 ms before it reads, and prints what it has accepted.

## Adopt

The manual's steps give `adopt` before the node has started on the restored storage, so nobody knows that ledger yet. Requiring a refused start first would name every ledger, but break those steps. So:

- An adoption is for the nodes that it names. Given for a site, it is for the site's holder, and for nodes that were refused with a ledger that is not empty.
- A node that is refused first writes its ledger's name to the store. A later `adopt` is for that ledger alone. After an empty one it is for any, since the operator may well restore a backup next.
- A node that runs on the latest ledger ends an adoption at once.
- A node saves the ids of the adoptions that it ends in `NODE.adoptions`, because an empty ledger cannot tell that the store has gone back. `pool advance` also drops all words.

Tying an adoption to the map's version was dropped on paper: any `add` between the command and the start would have voided it.

An empty ledger has to be refused before it is adopted ([L848](bugs/L848-adopt-before-a-refusal-admits-any-ledger.md)). One case looks just like the manual's steps, and so is let through, with the page that follows every adoption. It is a store that is restored to the moment between an `adopt` and its use, with no `advance`, while the node loses both its folder and its storage.

## The narrow cases

The application records what it has taken in a *ledger*. An upper node exits with 4 if that is empty, is from before the last start of the node or the site, is from before a server was added, or lacks a block that a running server or the site has freed. With shared storage, it runs on if another of its sites is sound, and `RanpoolSitesCannotMove` fires.

If the site and servers of two failure domains are silent or have lost their memory, as after a power cut, nobody can show that the ledger is the latest. The node waits up to a second for them. It then raises `RanpoolLossNotRuledOut`, and resumes the application from that ledger.

`adopt` counts once, and only for that node: for its sites, and for those that it has tried to take. If the node has just been refused with an old ledger, it counts only for that ledger. A node that runs on the latest ledger cancels it.

An empty ledger may only lack its mount, so a plain `adopt` never admits one. If the storage is gone for good, or the backup lacks a site, start the node once so that it is refused. Check the mount, and then add `--empty` in step 2. That admits a backup or the very storage that was refused. If other empty storage is refused after that, a second `adopt --empty` admits any storage, even one that was never refused, so check the mount again. With shared storage, name the upper node that was refused, since a site's name covers an empty ledger only for the node that has the site.

`accept` clears the pages that `ranpool pool status DIR` shows at that moment, and prints them. A page that comes or changes later needs another. If servers of two failure domains are silent or were replaced, the page stands for a second more, so that those that are cut off stop acknowledging blocks. The users that the page was about end as unsettled.

While most servers are silent or were replaced, `accept` refuses and names them. Servers that have ever been added or drained do not count among the rest. If their old hosts run on beyond a cut with an earlier upper node, they go on acknowledging blocks, and no node on your side can see that. Bring them back, or make sure that they are off and add `--powered-off`. A host that was replaced on a shared folder passes for one that has restarted, so make sure of that one yourself.
