# Telling a grant that nobody used from one that failed

**Problem.** A PUSCH of pure noise got a timing offset ([W3702](bugs/W3702-noise-has-a-timing-offset.md)), and counted as a failed block, so an empty cell paged ([W3703](bugs/W3703-empty-cell-pages.md)).

## What noise reads as

The estimator's SNR in dB for noise alone, at the median and at the 99.5th percentile, with two DM-RS symbols and no data between the pilots. Each point has 2,000 simulated grids, or 500 from 51 PRBs on.

| receiver | 1 PRB | 3 | 12 | 51 | 273 |
| --- | --- | --- | --- | --- | --- |
| 1 antenna | -14.7, -2.9 | -19.9, -9.7 | -26.4, -17.0 | -32.5, -21.0 | -40.2, -30.8 |
| 4 antennas | -10.6, -2.2 | -11.8, -6.5 | -16.3, -11.0 | -18.0, -14.9 | -19.2, -18.2 |
| the same, with data between the pilots | -2.1, 4.9 | -5.6, -0.8 | -12.2, -5.8 | -14.6, -9.3 | -16.0, -15.1 |
| 4 combined at the radio | -7.6, 1.4 | -16.9, -2.2 | -24.3, -4.8 | -30.3, -8.9 | -38.4, -17.1 |
| 4 layers on 4 | -6.1, -1.3 | -10.5, -7.1 | -15.9, -12.3 | -18.7, -16.2 | -20.0, -19.4 |

So no one threshold serves: -8 dB would miss most narrow grants with data between the pilots, and would silence a wide block that can be heard at -15 dB. Times the pilots' gain, the upper figure is close to `a / PRBs + b`, over 60 combinations of receiver and DM-RS. `phy::could_be_noise` is that fit. It costs a few operations on a figure that the receiver has anyway, and changes no decoding.

A radio unit that combines turns each antenna's noise towards its own fit of it, so the combined noise looks like pilots. Its threshold is up to 7 dB higher. Sending one raw antenna when the radio hears nothing would avoid that, but could cost the weakest blocks their gain, and was not built.

A device with the wrong DM-RS reads as noise too, and that cell must page. So a grant under the threshold gets a second look: whether its pilots' subcarriers have twice the energy of the empty ones. That cannot be seen with more than two layers, or with data between the pilots. A neighbouring cell's device on the same PRBs passes that look too. Samples of all zeros are a broken radio, and count as failures.

## When silence pages

In the samples, a deaf antenna and an unused grant are the same. Only who was granted differs.

| rule | |
| --- | --- |
| Silence never pages | a busy cell that loses its antenna would not |
| Only a silent Msg3 is excused | a device that skips its grants would page |
| Silence pages above some rate | so would one device with a grant every few slots |
| **Silence pages if four devices fall silent within a second** | chosen. A Msg3 is not one of them, nor is a device that [had nothing to send](bugs/W8403-idle-sensors-page.md) |

The gauge then stays until a block passes, since a deaf cell soon has no devices left. Silence sets it only 30 s after the last passed block, or a group of devices that skip most grants would hold it up. An unused grant takes one from the count of failures, and the alert needs most failures to be of used grants. Otherwise the one in 200 that noise passes for a device would add up through a night.

**Limits.** A strong device with another DM-RS still gets a timing offset: all of 10 grants of 3 PRBs at 15 dB did. An antenna that goes deaf while its cell has under four devices raises no page. Four devices that leave an otherwise empty cell together, while they have grants, raise one. The numbers 4, 1 s and 30 s are by judgement, and no real cell's trace was at hand.
