# The store names the master key

## The problem

The pool kept a list of the keys that it refuses. Five bugs in a row were ways for a key to miss that list, the last of them [S2006](bugs/S2006-retired-key-serves-until-a-node-has-the-new-one.md) and [S2800](bugs/S2800-a-rotation-that-no-node-saw.md). Nodes inferred the list from the files that they happened to see, with three sets: rotations, keys that were established, and keys that were retired. No inference can list a key of which no trace is left.

## What was chosen

The record names the one master key that is allowed, with a rising number. Of two copies of the record, the higher number holds. A node uses the named key and those that follow it in its file.

- The first start enters its key, by compare and swap in the store. It takes the answer from the store, so the loser of a race yields.
- `keys retire` names the new key at once, and `keys revoke` records its count at once.
- `keys enter` names a wholly new key. It is refused while a node that answers serves with another.

A rotation must still work while the store is away. So `retire` also writes the old key's name into the new `master`. A node whose file lists the named key as an earlier one moves the record on. It only carries what the command has done, and no other folder's file has that name.

The record keeps its file and its key in etcd. The `retired` and `rotated` lines of 0.7.1 are kept and obeyed, and nothing adds to them.

## Options

Only the chosen one was built.

| Option | Why not |
| --- | --- |
| Refuse every file of a lower version | One copy of another folder's file would shut the pool's own key out for good |
| Let `retire` demand the store | A theft is the reason to rotate, and a test holds that it works without etcd. A restored store would also lock every node out |
| Let nodes record which key may follow, as 0.7.1 did | It fails whenever no node has seen both keys, which was S2800 |
| Give each folder of keys an id and a count of rotations | A backup of the folder that is rotated apart would pass for a later one |
| Number the first entry 1 | After a lost store, an old key that an empty folder's node enters would tie with the right one. The number is at least the file's version |

## What is left

Numbers could not order a command that follows a loss, so [entries do now](the-store-orders-keys.md).

A node serves once it has read the store, and does not wait for its own entry to be written. A store on a full disk would otherwise stop an upgraded pool. So two first starts with different keys may both run for a second, though they cannot hear each other.

If the store and every folder's copy are lost, the next start is a first one again.
