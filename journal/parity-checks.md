# Ask a standard block for nearly all its parity checks

**Problem.** With `block_check: crc`, a short block has only 16 bits of CRC, and the decoder tries them after every promising iteration. Six such blocks of 1 to 4 PRBs were sent until 15.0 million tries had failed.
The CRC passed 369 wrong blocks, which is one in 41,000.

Good blocks lost are counted where a tenth of first tries fail, on a flat channel.

| a pass also needs | good blocks lost | wrong blocks |
| --- | --- | --- |
| every check of the four core rows, within four more iterations of those rows | 0.2% to 5.6% | 0 of 114 |
| the same within eight iterations of all rows | 0.1% to 8.5%, over more blocks | not measured |
| all but a quarter of Z, and at most 6 (chosen) | 0.02% to 0.5% | 0 of 369 |

The first guess was that the parity bits only needed more iterations, or the extension rows. Neither helped much, and the loss hardly fell with the SNR. Most of the lost blocks were left with two or three failed checks.
That fits a few core parity bits which hold each other wrong, since those are in only two or three checks each. Wrong messages failed 7 checks or more even at Z = 8, and mostly a third of all.

None in 15.0 million puts the rate under one in 5 million failed tries, with 95% confidence. The loss is for each code block. A block of several has 48 bits of CRC, so the pool does not ask it for parity.
