# Look for a silent symbol only after a failure

**Problem.** A phone can skip a symbol, and a lost packet can leave one as zeros. Above QPSK, a sample near 0 reads as a certain innermost level, so its wrong soft bits outvote the rest, in that attempt and in every
combination with it. A silent pilot symbol bends the whole estimate. The test has six shapes, each with each symbol silent in both ways. With both searches turned off it lost 136 of those 168 blocks, and now it loses none.

## Data symbols

| option | why not, or what it gave |
| --- | --- |
| Compare each symbol's energy with the pilots' | not built. A code block sees part of a symbol, which may lie in a fade |
| The block floating point exponents | not built. They belong to one compression, and noise alone keeps them up |
| Count the equalised values beyond the middle level, for every code block | any signal has half of them there, whatever the channel. It cost about 600 instructions for a small block, a tenth of its demodulation |
| The same count, after a failure (chosen) | a block that passes pays nothing. A silent one is demapped and decoded twice. Older transmissions are always searched, since they have failed |

QPSK needs no search. An erased symbol can still be too much for the code: at 273 PRBs a symbol holds several whole code blocks. Those pass with the retransmission, which they did not before.

## Pilot symbols

A pilot symbol is left out if it is all zeros, or no stronger than the empty subcarriers while another is far above them. Without empty subcarriers it must be 12 dB below the strongest.
With two symbols the search runs only if their difference is nearly as strong as their mean, which the estimator knows already.

The fear was that a fast fade on one PRB would pass for silence. No point of `bench_phy_tables fading` moved by more than 0.01 dB. A weak block's silent pilot is not found, and a block left with one pilot symbol cannot follow a frequency offset.
