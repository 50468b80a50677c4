# Where the modelled PHY ends

**Problem.** The model ignored a channel's offsets, so `size` vouched for pools that the real receiver did not hold ([V1350](bugs/V1350-model-ignores-offsets.md)).

## Measurements

Each figure is the share of first tries that failed in one simulated run: 0.5 s of two carriers of 51 PRBs, at a load of 0.4. The model gave 9 to 11% in every row.

| Real PHY, `tdlc300`, 30 kHz, no offset | 200 Hz of Doppler | 400 Hz | 600 Hz |
| --- | --- | --- | --- |
| One antenna | 9.2% | 8.2% | 8.0% |
| Four antennas | 9.8% | 11.7% | 13.9% |
| Four, combined at the radio | 10.9% | 15.6% | 20.9% |
| Four, with four layers | 10.3% | 8.2% | 4.3% |

At 15 kHz, half those frequencies gave about the same.

Offsets of 200 Hz and 300 ns either way were tried with four channels, four receivers and both spacings. The fading channels had 100 Hz of Doppler, and the frequencies were halved at 15 kHz. The real PHY failed 7.1 to 10.6% with the offsets, and 7.6 to 10.5% without.

## Options

| Option | Outcome |
| --- | --- |
| Add a noise term for the offset | Not built. The receiver takes an offset out until it and the Doppler shift together pass what the pilots show, and then fails abruptly. That needs a table for each receiver and channel |
| Model no offset at all | This was the first plan. It would have refused `field.yaml` under the model, which is right for it |
| Model only what was measured to agree | Chosen. Within those limits an offset changes no outcome in the model, and hardly any in the real receiver |

The wrong guess was that Doppler alone was safe, since the model has a term for it. The table shows that the term suits only one antenna.

The limits are cautious. Delays of 2,000 ns agreed too in a smaller sweep, but were not tried with every receiver.
