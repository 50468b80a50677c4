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
