# One descriptor of an uplink transmission

**Problem.** The receiver took [any PUSCH](pdus.md), but the pool knew a block only by its PRBs and MCS. Those two numbers were in plans, soft state and the third copy, and each reader checked them in its own way.
A real cell's retransmission moves, and its size does not follow from its own PRBs.

**Design.** `phy::Pusch` is the PDU, with the slot, the user, the count of earlier transmissions and the carrier's antennas. `protocol/pusch_wire.cpp` is its one writer and reader.

| question | chosen | instead of |
| --- | --- | --- |
| What does a node hold? | the whole PDU, in 120 bytes | the wire form, unpacked at each use, or a second struct of narrow fields. The first repeats the validation, and the second every field |
| When is the short form sent? | whenever it stands for the same PDU, which the writer finds by making it and comparing | a flag from the maker. Any code that then changed a field would send a different PDU with no error |
| Where do a whole PDU's fields go? | in 41 bytes after the entry | a message of their own before it, which costs two more eCPRI headers for each block, and would not serve records |
| Where are the antennas and the spacing? | in the descriptor, and the spacing on the wire too | in the settings alone. A third copy outlives a change of both |
| What sets the width and the link curve? | the nearest row of the one MCS table | the MAC's own MCS, which would bring three tables, and says nothing of a retransmission |
| Who counts a block's transmissions? | the site, from their outcomes | the redundancy version, as before. OCUDU sends version 0 every time |
| What does a bad entry cost at a server? | only its own attempt | the whole plan, as before, which then never became complete |

The short form's six bytes are exactly those that 0.6.0 kept with its samples. Its new bits are 0 for one layer, 30 kHz and the usual version, so kept samples of 0.6.0 needed no new migration.

## Cost

These are nanoseconds of thread time for blocks of 1 to 4 PRBs, with warm caches, as the best of nine runs on a busy virtual Xeon.

| step | short | whole |
| --- | --- | --- |
| make | 14 | 26 |
| write | 24 | 44 |
| read and validate | 50 | 134 |

A server reads each PDU once. At 100,000 blocks a second that is 0.5% of a core, or 1.3% with whole PDUs. `make_format` takes 35 ns, and a short form's reader never calls it.
The validator takes 79 ns, so the short form skips it, and a test shows that all 30,576 short forms pass it.
The first version searched all 28 rows for the nearest MCS. That took 157 ns, twice the validator's time, and made the whole form's reading 322.

A server's record of an attempt grew from 176 bytes to 296, and a decoding job from 496 to 912. What that costs in a busy server's caches was not measured.

## What the tests found

`tests/shapes` passes 19 shapes, up to 147,483 bytes, through real nodes on a virtual clock: plainly, across the owner's kill, with fetched soft state, and from the third copy.
`operate.OwnShapes` passes them through live processes at stretched time, while each server is killed in turn.

- The live test uses cables in place of a channel, only to be quick. That found [H140](bugs/H140-cabled-layers-never-decode.md). The first guess, that servers of one core refused the large blocks, was wrong.
- A first test restarted the site between two transmissions, and expected them to combine. They do not, since servers combine no attempts of two runs. The blocks passed in their next round.
- Two runs of `fuzz_pusch_wire`, of ten minutes and 180,000 inputs each, found nothing under AddressSanitizer and UndefinedBehaviorSanitizer.

## Left out

The fifth transmission starts afresh, where a real HARQ buffer would add it. A TDD pattern's special slot has no PUSCH. The rig's devices send only short forms, so the fault search never draws a whole PDU.
