# Arrays, and several phones on the same PRBs

**Problem.** A real mid-band carrier has 32 or 64 antennas, and up to 8 layers up and 16 down on one PRB. The estimator takes four antennas and ports 0 and up. A phone on port 1 decoded nothing, and no error said why.

## The pilots

DM-RS of type 1 has four ports in one symbol, and eight in a pair of symbols. Sixteen need Release 18's longer cover code, or a second scrambling identity. The downlink takes the second identity, `scid`, which any phone has, and leaves the rest to the beams. The uplink needs only eight. A model checked the counts in secondary sources, and took the signs of the cover codes from memory of TS 38.211 table 6.4.1.1.3-1. Ports 0 to 3 agree with another stack's vectors, and ports 4 to 7 have met no other stack.

A carrier of over four layers always uses the pairs, so that a block keeps its size when a retransmission gets another port. That costs it a sixth of its data elements.

A stored PUSCH head keeps its six bytes. The ports went into spare bits that are 0 for ports 0 and up, so older third copies need no migration.

## The design

The first idea was a beam for each PRB and phone, in front of the receiver for four antennas. It was not built. By estimate, a beam that is constant over a PRB nulls another phone by only 14 dB in TDLC300, and the channel behind the beams jumps at every PRB, which the estimator cannot follow.

An MMSE equaliser needs only the Gram matrix and the matched filter's output, and both are sums over the antennas. So `nr::Separator` takes four antennas at a time through the one estimator, adds their share, and solves once for all phones. Nothing is lost to beams, and the working memory is the same for 8 antennas as for 64.

- `nr::PortTracker` makes one estimate for each two ports that share a CDM group and a cover in time, and joins them in one track. The pool uses the same for a single phone on other ports, so all 162 sets of up to four ports work in both splits.
- The band is cut wherever a phone begins or ends, so partial overlaps are exact. Each stretch is separated once, whichever phone asks first.
- The site takes who shares from its whole plan. A phone that the pool has refused still sends, and is nulled like any other.
- Interference from other cells gets less weight by antenna and subcarrier, as before. It is not nulled, though an array could do that.

## The site's time

Microseconds on one core for 273 PRBs in TDLC300, by `bench_phy_tables site`. Each is the median of three runs' best of 30. The host was shared: an antenna's FFTs took 145 us, against 87 in [the earlier entry](equalised-layers.md), and the runs differ by up to 40%.

| antennas | FFTs | 1 layer | 2 | 4 phones x 1 | 4 phones x 2 |
| --- | --- | --- | --- | --- | --- |
| 4 | 580 | 220 | 330 | 960 | |
| 8 | 1,150 | 370 | 570 | 1,400 | 4,500 |
| 16 | 2,300 | 650 | 970 | 2,600 | 6,200 |
| 32 | 4,600 | 1,200 | 2,000 | 4,800 | 10,000 |
| 64 | 9,200 | 3,300 | 4,400 | 8,700 | 15,000 |

So four layers cost about as much as the FFTs, and eight twice that or more. A third of it is the sums, a sixth the solving, and most of the rest the estimator. Pieces of 32 PRBs are independent, so more cores would divide it, but a site has one thread for it. Channels are always taken to drift. Leaving that out for a still one could save up to half of the sums, by estimate.

## What it loses

`bench_phy_tables arrays` finds the SNR at which half of the blocks pass. The reference is the still channel's curve for one antenna, with a gain of the antennas less the other layers. An MMSE equaliser beats that at a low SNR. The ranges are over the four channels, on 24 PRBs, at 50 Hz.

| antennas | phones x layers | MCS 2 | MCS 10 | MCS 19 |
| --- | --- | --- | --- | --- |
| 4 | 2 x 1 | -0.8 to 0.2 | -0.2 to 1.6 | -0.4 to 2.1 |
| 8 | 4 x 1 | -1.3 to -0.3 | -0.2 to 1.6 | -0.2 to 3.0 |
| 16 | 4 x 2 | -1.5 to -0.6 | -0.4 to 1.3 | -0.2 to 3.2 |
| 32 | 1 x 1 | 1.4 to 2.0 | 0.3 to 0.7 | -0.2 to 0.2 |
| 32 | 4 x 1 | 0.6 to 1.5 | 0.2 to 1.0 | 0.0 to 1.2 |
| 32 | 4 x 2 | -0.2 to 0.7 | -0.1 to 0.9 | -0.1 to 1.6 |
| 64 | 8 x 1 | 0.5 to 1.4 | 0.1 to 0.8 | 0.1 to 1.3 |

The worst at MCS 19 are all in TDLC300, where two ports on one comb have an error floor. On two PRBs at MCS 2 the loss reaches 3.9 dB, since each antenna is estimated alone from very faint pilots. The rig's antennas are uncorrelated. A real array's are not, which an estimator could use and this one does not.

The rig gives all phones the same offsets, which flatters two ports that share an estimate. So a model measured unlike phones apart, with 32 antennas, TDLB100 and 12 PRBs. The table has the decibels that the first phone loses, at MCS 10 and 19.

| phones | 400 Hz apart | 1 us apart | others 15 dB louder | all three | all 1,200 Hz off |
| --- | --- | --- | --- | --- | --- |
| 4 | 0.3, 0.3 | 0.9, 0.7 | 0.4, 0.3 | 6.6, 10.2 | 0, 0 |
| 8 | 0.1, 0.4 | 0.7, 0.6 | 0.4, 0.4 | 6.1, 9.2 | 0.7, 9.7 |

The likely cause of the great losses is that the loud phone sets the shared timing and turn, and that an offset breaks the cover in time. Neither was traced. Estimating the weak phone again, with the loud one's pilots taken out, is the next thing to try.

The modelled PHY has a formula for these shapes, with six constants a channel. On a fresh seed it is within 0.32 dB of the real site as a root mean square, and 0.96 at worst.

## Layers against every antenna

`bench_phy_tables --layers` plays any table with the same blocks and noise. With a spare antenna, `equalised` loses at most 0.13 dB, and `layers` 0 to 0.2. Of the 128 points of `antennas`, over four seeds, 127 lose at most 0.17 dB. **One misses the 0.2 that was asked:** MCS 26 on 106 PRBs at 400 Hz loses 0.4, close to its error floor. So does MCS 19 there on two antennas. On one antenna, `fading` loses 0.04 at the median and 0.6 at worst.

The same channel on one PRB lost 0.36 dB, and that was mended. The search for a false antenna took one whose channel bent for a liar. A pool tries a small block without such doubts first, and a site has only one try. The search now allows for the bend, which leaves 0.09, and changed one figure of `interference` by 0.01.

## What failed

These were all tried on that one point.

- A wider or narrower range, reports for two subcarriers, and reports weighted towards the weakest symbols each changed nothing. One more bit gains 0.1 dB.
- Interpolating between the slot's two reports in the pool gained up to 0.08 dB.
- [Hedging](paths/hedged_symbols.patch) moves a symbol that is less certain than its report towards its threshold. On fresh seeds, and without the patch's test for drops, it took 0.44 dB to 0.27, but cost two layers on two antennas 0.1. It does not reach the aim, so it is left out.

In the separator, prefetching the next four antennas raised the sums' share of the time from 34% to 45%. Pieces of 16 or 24 PRBs made no difference that the host could show.

The rig's air first faded each phone again for every other that overlapped it, and took five times as long as the separating. It now adds a whole run of phones up once, in place. That took fading and adding from 37% of a live run's samples to 8%.
