# One PDU for each channel, checked once

**Problem.** A block was described by its PRBs and MCS, and all else was a constant. Real cells vary symbols, pilots, layers, UCI and buffers, and a retransmission's size does not follow from its own grant.

| question | chosen | instead of |
| --- | --- | --- |
| What does a PDU hold? | the block's size, base graph and modulation, and the UCI's coded sizes | an MCS and beta offsets, which would bring three MCS tables and the UCI's rate matching into the pool |
| How does the validator answer? | with a field's name and a rule, both constants | an exception, which allocates. A server will check PDUs on the slot path |
| What may a PDU ask for? | what its receiver was built for, by `PuschCapability` | the most, always. Four layers take four times the buffers, a second table of modes and FFTW's plans, which a pool of one layer should not pay for on each core |
| Where is a transmission's state? | in the caller's memory, with the PDU, the channel and the UCI's positions | in the receiver. Code blocks of one block run on several cores |
| How are samples read? | through an interface, a code block's at a time | as a whole grid. `nr` cannot know the compression, and only a code block's samples fit in the first-level cache |
| How does UCI come out? | the stretch is demapped with it, and then closed up by a sorted list of positions | skipping it in the demapper, which would put a gather into every block's inner loop |
| What does the pool's side of a PDSCH return? | scrambled bit planes | points, which differ by layer and need the reserved patterns. The split costs the pool's shape 4% of its downlink's instructions, with the PDU |

FAPI's position of DC is not in the PDU. Erasing that subcarrier would take a twelfth of a one-PRB block at rate 0.93, and the survey already weighs down a spur that is really there.
A PUSCH has no DM-RS ports either: the estimator takes layer i on port i, and two users on one PRB are not separated.

The data's route round the UCI was checked against a transmitter that keeps the standard's sets of subcarriers and its order of steps. Both were written by one model, so the vectors from srsUE and OCUDU are the independent check.
That test first asked only that blocks decode. Over 3,600 draws 18 did not, all with much UCI, probably since a long run of punctured bits is more than a code of rate 0.83 can spare. It now compares every soft bit, and 8,000 draws had none wrong.

Ten minutes each of `fuzz_vectors` (1.15 million inputs) and `fuzz_pdu` (200,000) under AddressSanitizer and UndefinedBehaviorSanitizer found nothing.
