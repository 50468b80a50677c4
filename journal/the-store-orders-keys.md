# The store orders keys

## The problem

[The store names the master key](the-store-names-the-key.md), and nodes keep copies that mend a restored store. In 0.8.0 the higher number won, and a command counted on from what it could see. So a command that followed a loss was outvoted by the copies, and still exited with 0: [S8200](bugs/S8200-entered-key-yields-to-the-folders.md), [S8201](bugs/S8201-one-hosts-file-undoes-an-entry.md) and [S8202](bugs/S8202-revocation-from-a-backup.md).

## The rule

What a command writes to the store is an *entry*, with a random name. A copy remembers every entry that it has seen replaced. **A node obeys an entry in the store unless it knows that the entry was replaced.** A restored store has an entry that the node knows, and is mended. A command's entry is new to every node, whatever the command knew.

Numbers order only the steps that nodes carry within one entry, and records with no entry. Those are a first start's and 0.8.0's, so they keep their meaning, and nothing is migrated.

A file moves the record on only if it names the standing entry. So a rotation still works without the store, and a file from before the entry does nothing.

## Revocations

Files and peers carry only a count, and the higher holds. So the command takes it from the clock when that is higher, and the site's new file is good even after a loss. Safety does not rest on the clock. Each revocation is an entry too. A node that meets a new one, in a store that lacks one of its own with a count as high, goes one above its own. Both keys are then refused, `keys status` says so, and a second `revoke` gives a good file.

## Sites

A site cannot work out a master's name, so the record lists the names of the sites' keys for each of the last three masters. A site drops the keys of a master that is no longer named. With none left it accepts nothing, but still sends, so that the servers' alert shows it.

## Options

Only the chosen ones were built.

| Option | Why not |
| --- | --- |
| Number an entry by the clock | One entry from a clock that ran ahead would outvote later ones, once the store is lost |
| Follow only a file of a higher version | The lost file has the higher version |
| Let the store always win | A restore would bring a stolen key back |
| Make a repeated `retire` or a `revoke` name the key anew | From a backup, it would bring a retired key back |
| Tell sites the version from which `previous` is void | A version is a folder's count, and says nothing after `keys enter` |
| Write the master's name into a site's file | Files that exist lack it |
| Let a site accept only listed keys | After a step without the store, it would refuse its right key |

## What is left

- A store that is restored to an entry that no starting node has ever heard of is obeyed. That takes two losses of the store, and looks exactly like a new command.
- A revocation that was given without the store, or by 0.8.0, has no entry. If it is lost from both the store and the folder of keys, only the clock puts the next one above it. Otherwise `keys status` names the nodes, unless the two counts are equal.
- 0.8.0 did not list the keys that it retired, so `keys enter` takes such a key. It was seen once.
- A site does not refuse its own revoked key. Its host is taken to be in other hands.
- A site whose key is more than three masters old does not know that.

These older limits were looked at again, by reading, and stay.

| Limit | Why |
| --- | --- |
| With the store and every folder lost, a start is a first one | Nothing is left that could tell |
| Without the store, `revoke` and `retire` take effect only as files are copied, and say so | The command would need a new way to give nodes orders. Refusing would block the answer to a theft |
| A starting server takes third copies under a revoked key that it does not know of | Refusing them lost blocks, in L1560 |
| A damaged run hides a sound duplicate | The block fares as if it were lost, and whoever can damage it can drop it |
| A false answer delays a step of a rotation | So does silence, which cannot be authenticated. `--without` passes over both |
