# The downlink as scrambled bits

**Problem.** The pool carried one shape of downlink block: one layer, 14 symbols, pilots in 2 and 11, and neighbouring PRBs. Of the PDSCHs that a real
scheduler was logged to send, none has that shape, since all start after symbol 0. The shape was in the fronthaul too: a block was five O-RAN sections
in modulation compression, and the site checked each against constants.

## What crosses the fronthaul

| option | |
| --- | --- |
| Precoded samples, as for a radio of category A | Four ports at 9 bits are 428 kB for a full slot, and as much for one layer of QPSK, whose bits are 10 kB. Arithmetic; not built |
| Modulation compression for each layer, as for category B | As small as the bits. But reserved elements, data beside pilots and scattered PRBs each need more sections and extensions, and a block is up to 56 messages. The fronthaul already needs vendor messages, so no real radio would gain. Not built |
| Today's form for the short shape, and bits for the rest | Two gates, and two arguments for promise 4 |
| **Scrambled bits for every block** | Chosen. eCPRI has a message for just this split, the Bit Sequence |

A carrier's slot is one string: each block's descriptor, then its bits. Every message has the string's length and its own offset. So the manifest, the store of
messages that overtook it, and the pass that stamped sequence numbers all went. The cost is that Wireshark no longer shows the downlink's PRBs.

The bits stay in the encoder's planes, one for each bit of a symbol. The mapper wants them so too, and nobody runs the bit interleaver.

One block, in microseconds of thread time with warm caches. Each figure is the best of 40 loops, and the range is over nine runs of each version, by turns. The host, a Xeon
with AVX-512, was fully loaded with builds. A job is the encoding and the writing of its datagrams.

| PRBs, MCS, layers | job, 0.6.0 | job now | link bytes, 0.6.0 | now | site: digest | compressed symbols | precoded samples |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2, 15, 1 | 0.55 to 1.29 | 0.41 to 0.84 | 633 | 255 | 0.04 to 0.06 | 0.16 to 0.32 | 0.40 to 0.77 |
| 16, 15, 1 | 1.4 to 2.7 | 1.1 to 2.0 | 2,273 | 1,809 | 0.15 to 0.25 | 0.37 to 0.72 | 1.6 to 2.7 |
| 273, 27, 1 | 22 to 35 | 18 to 27 | 42,471 | 40,422 | 2.5 to 5.4 | 7.0 to 9.8 | 28 to 41 |
| 273, 27, 4 | | 72 to 103 | | 161,589 | 9 to 15 | | 209 to 278 |

Over 36 shapes the median job takes 0.71 of what it did, and the encoding alone 0.74.

**Its cost.** The old table of 252 measured encodings is 200 ns plus about 0.3 ns for each byte of coded bits, within 15% for nine rows in ten. The code rate hardly matters.
So `encode_cost` is that line, scaled by the ratios above to 170 and 0.235. It needs no MCS, which a whole PDU does not have.

## Who maps

Precoding a full slot takes three times as long as encoding it, and half a slot of a site's thread. So the site maps only for whoever looks:

- A radio that was written for 0.6.0 gets the same compressed symbols. They are made before the gate's last look at the clock. A slot that they cannot hold is blank, since that radio would air it wrongly.
- A radio that says it maps gets the descriptor and the bits, and can run the mapper on its own threads.
- The rig's site takes a digest of the bits and of every field that mapping reads. It maps only with `radio.samples: time`.

A digest of the bits alone would not do. Scrambling does not depend on the slot, so a block with another slot's pilots would have passed the check.
A test flips each bit of a descriptor, and requires the samples to be equal whenever the digests are.
A block in an older history has no count of layers, and that tells the checker to work out the old digest.

## The descriptor

The server needs only the fields for coding, and the site only those for mapping. Splitting them would save 14 bytes of 86 on the way to the site. It would also take two forms and two
validators, and a server would encode what the site then refuses. So the server passes the descriptor on as it came, and all three nodes check it with one class.
The short form went from 13 bytes to 10, since its length follows from the rest.

Counting a PDU's data elements went through every PRB of every symbol if any were reserved, and each node does it several times. It now works on the bitmaps' words, in only the symbols that a pattern names.

libFuzzer ran 590,000 inputs through the reader, the encoder and the mapper under ASan and UBSan, and found nothing. A model found one hole by reading: an application that put
PRB 400 into a bitmap wrote past it, before any validator saw it. The bitmap now remembers that, and the validator names it.

## Full cells

Twelve cells of 100 MHz and four layers on 12 cores, under `DDDSUUDDDD`, aired 1,567 Mbit/s each over 3 simulated seconds, with 41 of 49,552 slots blank.
Three such cells ran live over UDP, with time stretched 100 times, half of their blocks as whole PDUs, and a server killed. Every aired slot was right, and 9 of 1,206 were blank. Nothing was timed at true time.

## Limits

- There is one precoding matrix for the whole band, and one codeword.
- Two blocks may not share an element, so there is no multi-user MIMO.
- The pool does not know which symbols of a special slot are downlink, so it cannot refuse a PDU that runs into the guard period.
