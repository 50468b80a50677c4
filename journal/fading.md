# Follow a fading channel with a Wiener filter that the pilots choose

**Problem.** The receiver had only met a flat, still channel. On the same grids at 50 dB it failed 79% of 273-PRB blocks on TDLA30 at MCS 18, and all
25-PRB blocks at MCS 22 with 100 Hz of offset. OCUDU failed none. There were three causes: soft bits were scaled by the strongest subcarrier, so faded
ones rounded to nothing; the slot was taken to be still; and straight pieces of a PRB or more cannot follow a 2.6 us echo closely enough for 64QAM.

## The filter

| option | why not, or what it gave |
| --- | --- |
| Straight pieces, as before | measured: floors of 74% to 100% on TDLC300 at MCS 18 and 27, on 25 PRBs and more |
| One fixed smoothing filter, as OCUDU's | measured on OCUDU: floors of 37% to 97% on TDLC300 from MCS 18, and every block fails at 2 us of delay from MCS 13 |
| A transform to delays | not built. Four blocks in five have 6 to 24 readings, where it leaks |
| A bank of Wiener matrices, by delay spread and SNR | not built. It needs a second mechanism to choose from the bank |
| Eigenvectors of five delay spreads, chosen by likelihood (chosen) | the SNR is then one gain a mode, and the sums that filter also give the likelihood, the frequency offset, the drift and the noise |

Sixteen modes are one AVX-512 vector, so trying a spread costs 24 multiply-adds a PRB and antenna. Everything is in floats: a fixed-point coefficient
for a subcarrier 30 dB down overflows, which is what had forced the common scale. The flat one-antenna path keeps its 16-bit integers.

## Tuning

First-try errors in percent, with the same blocks in each row. The columns are 106 PRBs at MCS 27 (TDLB100, 36 dB), 25 PRBs at MCS 8 (TDLB100, 14 dB), and
25 PRBs at MCS 4 (TDLC300, four antennas, 0 dB).

| soft bits | 256QAM | 16QAM | QPSK |
| --- | --- | --- | --- |
| each element limited to 16 | 23.0 | 11.7 | 4.6 |
| to 48 | 12.3 | 11.2 | 3.9 |
| to 63 (chosen) | 12.1 | 11.1 | 3.9 |
| to 48, and all 1.4 times as large | 10.3 | 11.1 | 4.5 |
| to 48, and all 0.83 times as large | 14.3 | 11.5 | 3.7 |

So the confidence rises with the modulation. Folding the axis understates outer points, which costs nothing on a flat channel.

At 400 Hz on TDLB100, 25 PRBs, MCS 13 and 50 dB, where OCUDU fails 60%:

| through the slot | no offset | 600 Hz of offset |
| --- | --- | --- |
| take out the turn between the pilots, then a straight line | 8.6 | 8.1 |
| and correct for the mean bend of Clarke's model | 9.2 | 8.8 |
| and count the bend as noise | 5.3 | 4.9 |
| no correction, the bend as noise, and a large drift weakens the turn (chosen, a little stronger than this row) | 0.4 | 7.7 |
| the same, weakened 2.3 times as much | 0.0 | 20.3 |

The mean bend should gain 4.8 dB on paper, and gained nothing: blocks fail in their fades, where the mean bend is 0. The floor came from the turn instead. A
fade swings the phase with no offset at all, and an arc follows that worse than a line. One slot cannot tell the two apart. A receiver that remembered each
user's offset could, at the price of state that a standby lacks.

## Wrong guesses

- **The rig's Doppler was one-sided.** Every wave had a positive shift, which a receiver takes out as an offset. The test of Clarke's correlation looked only at the real part,
  and passed. It showed because OCUDU had a floor of 10% on our grids where another generator gave it 60%. Once that was mended OCUDU gave 59%, and we had the floor of 9% above.
  Running the peer on our own grids checks the channel as well as the receiver.
- **A large offset passed for a flat channel.** At 900 Hz the difference between the pilot symbols made the noise estimate so large that it explained any shape. The flat
  path now asks that the difference agree with the empty subcarriers.
- **One PRB at 1 dB cannot show a slope.** With 1 us of delay it passed the flat test and lost 0.8 dB to OCUDU. The limit now falls with the slope that half a microsecond would give, which
  raises errors on a truly flat PRB at that SNR from 1.9% to 3.1%. At 10 dB and above it hardly moves.

## The MAC's curves

A normal curve in decibels has too short a tail for a Rayleigh fade, so fades get Gumbel's, fitted at 50% and 10%. An outer loop on ACKs, as real MACs have, would need no table, but it
would not settle within a simulation of 0.2 s, and the modelled decoders need the table anyway. One constant for Doppler is a compromise: at 400 Hz it is right for
QPSK and 16QAM, and hopeful for wide blocks above them.
