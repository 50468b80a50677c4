# Knowing what a change follows

## The problem

`apply` keeps each number's meaning by comparing with the last configuration. It often had none. `--stopped` runs after every `pool.yaml` has been replaced, so a pool's first change was compared with itself. A restored store had an old one, and gave a version twice. Six scripts on the real programs showed pools that swapped cells, could not start, or left the map.

## Options

Only those marked were built, and none was timed.

| question | option | why not, or why |
| --- | --- | --- |
| Who records the first configuration? | `ranpool configure` | A folder may be written by hand, and the store is named later |
| | Every node | Sites may not write, and 300 nodes would race |
| | Upper nodes (built) | They need the store to start. One with its turn has shown that its settings fit the ledgers, so only that overrules an earlier record |
| How is no version used twice? | Ask the nodes for theirs | The ones that matter are down or cut off |
| | Make the version a time | Operators and alerts read it as a count |
| | Order by a time beside it (built) | Each is later than the last that the command knows, so a clock matters only across a restore |
| What does a change follow after a restore? | The operator's copy | A colleague's folder has none |
| | The nodes' copy, which they write back (built) | If all are down, a change may number cells otherwise. Nodes then refuse it, and it is applied again in one of their folders |
| When does a start ask the store? | Always | Every restart would wait for a silent store |
| | When its copy is not of this `pool.yaml` (built) | The fingerprint keeps a node apart that could not ask |
| How is an older copy noticed? | A version in the file | The command would edit the operator's file, and a sheet is exported afresh |
| | The file's time | An old copy is edited just before it is applied |
| | It takes back what another file did (built) | It needs nothing of the operator |

## Wrong guesses

- Comparing the text of `pool.yaml` seemed enough. A file that was changed and put back, with a stop each time, made each node start and exit once. A start now also asks if that file is newer than its copy.
- Refusing a sheet with fewer carriers would have barred every later stop to a pool that had removed a cell. The count of numbers is stored instead.

## What the command cannot see

It finds running nodes by their metrics' port. One that it cannot reach goes on with the old settings, apart from all that restart, until it reads the change. It cannot see the ledgers either, so `--renumber` is the operator's word. A wrong word loses nothing, since nodes refuse state and ledgers of another numbering.
