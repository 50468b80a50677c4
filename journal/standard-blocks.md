# Blocks with only a CRC

**Problem.** A standard phone cannot write the pool's 64-bit check. Holders, the spool, the site and the upper node verify it, and the ledger takes it for a block's digest.

| Where the server's digest travels | Verdict |
| --- | --- |
| In a field of `Copy`, `Release`, the spool's record and the third copy | not built. It adds 8 bytes to every block or a second path to each reader, which must then know what the carrier was when the block was sent |
| Appended to the block, where a device would have written it | chosen. Only the two decoding jobs and the size of a `DecodedPart`'s block know of two kinds. An application strips 8 bytes as before, and has the whole transport block |

The third copy has samples and no digest, so each attempt there has a bit for its kind. Without it, a change from `crc` to `pool` would leave an acknowledged block that never decodes.
A plugged-in decoder verifies the CRC of a single code block itself, and the pool's check used to follow. For a standard block the server now verifies that CRC again.

**Two servers that pass different bytes.** Refusing the second copy would wedge the user, since each holder would offer its own for ever.
Dropping both could lose a block that one had acknowledged. So each keeps its own, and the upper node takes the first. It happens only after a wrong pass, so it adds nothing to that rate.

**How often a wrong block passes.** `bench_wrong_passes`: first transmissions in white noise, 8 iterations, with the SNR steered so that 10% or 90% fail. The wrong passes are of both together.

| PRBs, MCS | Bytes | CRC | Should fail | Wrong by the CRC alone | With parity | Good blocks lost to parity, at 10% | at 90% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, 0 | 4 | 16 | 6,000,000 | 468 | 0 | 0.27% | 8.3% |
| 1, 5 | 26 | 16 | 6,000,000 | 123 | 0 | 0.20% | 2.8% |
| 1, 27 | 133 | 16 | 500,000 | 14 | 0 | 0.02% | 0.4% |
| 4, 10 | 185 | 16 | 300,000 | 5 | 0 | 0.29% | 1.2% |
| 8, 20 | 768 | 24 | 100,000 | 0 | 0 | 0.06% | 0.2% |
| 11, 20 | 1,057 | 24, and 24 for each of 2 | 100,000 | 0 | 0 | 0.07% | 0.4% |
| 80, 10 | 3,713 | the same of 4 | 10,000 | 0 | 0 | 0.03% | 0.4% |

The guess of one in 65,536 for CRC16 was too kind, likely because the decoder tries the CRC after several iterations. The smallest block passed wrongly once in 4,400 failures where a tenth failed.
These counts are too few to show the rate of 24 bits. Blocks of several code blocks are not asked for parity: 48 bits leave it nothing to find, and it would cost good blocks.
The parity checks are those of `DecodeOptions::needs_parity`, which lets a few fail. Fading, retransmissions and noise with no device in it were not measured.
