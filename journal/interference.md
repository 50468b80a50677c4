# Weigh by the pilots' residue, and fit again only when it is uneven

**Problem.** Three captures failed that should decode: one antenna of four on another cell's feeder, two jammed PRBs of 51, and three dead ports at a radio unit that combines. One noise figure served a whole
block, and it came from the subcarriers between the pilots, which another NR cell leaves empty too.

## Options

| option | why not, or what it gave |
| --- | --- |
| Second differences of the pilots, before any fit | not built. On paper TDLC300's far echo leaks into them at -32 dB, above the noise of 256QAM, and a jammer leaks into the next PRB |
| Weighted least squares in each window | not built. The filter is fast because its modes are orthogonal under even noise |
| Cancelling across antennas (IRC) | not built. It does nothing for one antenna, nor for a useless one |
| Fit, survey the residue, mend the disturbed pilots, fit again (chosen) | a clean block gets the same estimate as before: over 20 channels and receivers the mean change is 0.00 to 0.02 dB |

The mean of the residue and the empty subcarriers is what the data suffer, whether the interferer is noise, NR on our comb or NR on the other. Mending is Kalman's smoother for a random walk, so a mildly
disturbed pilot is kept and a jammed one bridged. The flat path only adds the fourth moment of its noise samples, one multiply-add a vector.

Two things cannot be seen in the pilots at all:

- **An antenna with sound pilots and false data:** a neighbour with our DM-RS identity, an unlocked oscillator, crackle. Each antenna's data are compared with what the other three foretell, on 32 subcarriers. In the pool a lone code block does so [only after it fails](one-estimator.md#a-lone-code-blocks-second-try).
- **A strong spur takes its PRB with it,** since the PRB shares an exponent: at 20 dB and 5 bits the rest has 8 dB of SNR. So the radio unit blanks it before compressing. The pool erases a pilot that is 0, and between the pilots enough of the spur is left to be seen.

## Results

`bench_phy_tables interference`: 56 cases at -10, 0, 10 and 30 dB, against the same blocks with the spoilt samples blanked. The worst of the 224 is +0.27 dB, at seed 10; an earlier version had +0.27 to +0.29 at seeds 7, 8 and 9. For a spur at 64QAM the blanked capture is a poor yardstick, since a zeroed subcarrier between pilots looks sound: 23 dB, where the spur itself needs 13.5 and a clean block 12.8.

A second generator, written afterwards, tried scattered and edge PRBs up to 273, constant and off-grid spurs, and antennas that are late, mistuned or dead for half the slot: 74 cases at five powers. It found the last two guesses below. **Still over 0.5 dB:**

| case | loss |
| --- | --- |
| one PRB at MCS 0, and an antenna that is 6 us late or 4 kHz off at about the signal's power | 0.6 to 1.1 dB; there is too little to tell by |
| a tone between subcarriers at 25 dB, against blanking only three | 0.7 to 0.9 dB on 51 PRBs, 2.7 dB on 8, and a floor there in fades. Its skirts cover the block |

Time, as new over old. Both programs ran at once on one CPU, three times; taking turns on this host gave anything from 0.75 to 1.37.

| `bench_phy` | first version | now, with the residue screened in vectors |
| --- | --- | --- |
| uplink, flat, one antenna | 1.018 to 1.022 | 1.005 to 1.017 |
| TDLA30, one antenna | 1.09 to 1.11 | 1.04 to 1.05, and once 1.23 |
| TDLA30, four | 1.33 to 1.35 | 1.19 to 1.23 |
| radio unit | 1.01 | 1.02 |

A disturbed block is fitted up to four more times. Its time was not measured.

## Wrong guesses

| guess | what happened |
| --- | --- |
| The fits have settled when the same subcarriers are disturbed | at 30 dB the second fit still had the first one's noise figure, and lost 5 to 37 dB |
| All PRBs with a high residue can be mended at once | a loud jammer drags its whole window, and mended neighbours stay wrong on TDLC300: 2 dB. The first survey now takes only the loud PRBs |
| The antenna that disagrees most is the false one | three ports that only hissed outvoted the one that worked. The others must now hear something, and bear each other out |
| A spur's weight may be 0 | a combining radio unit then sent zeros, which the pool took for data |
| The mean excess finds a crackling antenna | a code block lies in a few symbols: 4.8 dB lost at 256QAM. Each symbol is now tested |
| Whitening protects the timing estimate | before the survey, a loud foreign cell sets it: 0.66 dB on one PRB |
| What is left of a spur on a pilot will be noticed | six pilots bend to fit it: 1.7 dB on one PRB. It is now 0 there |
| The pool can deal with any spur that compression can | the same bend left an error floor at 3 dB. On one or two PRBs the radio unit now looks at all twelve data symbols |

## The fading point that was 0.4 dB worse

It was the reference. `fading_peer.csv` had 100 to 1,000 blocks a point, and 1,000 Rayleigh fades fix a 10% point only to 0.4 dB. OCUDU 9b0cfa6 was measured again on the rig's compressed grids, with
40,000 / cbrt(PRBs) blocks a point and its application's defaults. On TDLA30, 4 PRBs, MCS 8 it needs 17.55 dB and not 17.2, and ranpool 17.22 on the same grids. Of the 90 points 44 rose and 21 fell, by 0.05 dB at the median; one on
an error floor keeps its old, lower figure. ranpool is 0.46 dB better at the median and equal at worst. The tolerance is still 0.3 dB. `fading` now takes 20,000 blocks, since at 3,000 its own error failed one seed of three.

TS 38.104's six rows, in percent of the greatest throughput, on 1,500 blocks with 200 Hz of offset. OCUDU's are from the earlier run.

| MCS | channel | dB with 2 and 4 antennas | ranpool | OCUDU |
| --- | --- | --- | --- | --- |
| 1 | TDLB100, 400 Hz | -2.8, -5.8 | 99, 100 | 91, 95 |
| 10 | TDLC300, 100 Hz | 10.2, 6.5 | 95, 99 | 90, 97 |
| 13 | TDLA30, 10 Hz | 13.0, 9.0 | 88, 94 | 84, 89 |

Before the survey, the chains took these nanoseconds a PRB, OCUDU's first: uplink 6,270 and 385, downlink 888 and 55, and with four antennas on TDLA30 7,510 and 678.
