# Several users on the same PRBs

**Problem.** An operator's mid-band carrier has 32 or 64 antennas, 8 layers up and 16 down. A sheet with such rows was refused, and the rig, the library and the DU client all took a PRB to have one user. This entry is about everything but the signal processing.

## What a carrier's layers mean

`ul_layers` and `dl_layers` are now the most on one PRB, and one block has at most four. That is what a sheet means by them, and for four or fewer nothing changes.

With `radio.combining: pool`, over four antennas are refused, and the message names the setting. Choosing the split silently was the other option. It was not taken, since the split decides what the radios must do, and one row of a sheet would have changed it for every site.

## What a load means

A sheet gives the share of PRBs in use, and not how many users are on them. There were two readings.

| | One user until the carrier is full | Every used PRB has all its layers |
| --- | --- | --- |
| Like | a scheduler that pairs only when it must | the rig's rule for one user's layers |
| At 30% of the PRBs | 16 layers cost what 4 do | they cost four times as much |
| A wrong guess | sizes a pool that is too small | sizes one that is too large |

`auto` is the second, and `traffic.users_per_prb` states any other figure. Each of a PRB's users brings the stated load, and reports divide by their number again. Phones have two layers up and four down, so 8 and 16 layers are four phones each way.

An operator's sheet of 40 sites, with 120 such carriers and 240 FDD ones, came to these sizes. They are estimates of `size --quick`, for servers of 16 cores in three racks, with its one commoner TDD pattern and made-up loads. All need ports of 400 Gbit/s.

| users on a PRB | servers | link, Gbit/s | runs that held |
| --- | --- | --- | --- |
| 1 | 12 | 116 | 8 of 8 |
| 2 | 29 | 176 | 5 of 8 |
| `auto`, which is 4 | 38 | 331 | 5 of 8 |

The simulator carried the last size through a kill on two other seeds, for 0.1 s each. It refused no block, and left 0.04% and 0.01% of the downlink blank.

At first a stated figure only divided the layers, so two users had four each. That was no lighter than `auto`, and no size held. A phone now keeps its two.

## The scheduler

Each DM-RS port fills from the lowest PRB, and a block takes the emptiest ports. So blocks overlap in part, as they come, and one class serves the uplink, the downlink and the dry run of `size`. Groups of equal PRBs would have needed a block to wait for partners of its width, or a retransmission to change its width. Neither was built.

Over four layers need DM-RS symbols in pairs, which leave 120 elements of a PRB and not 144. Every block of such a carrier has them, even when it is alone, so that it keeps its size when a retransmission moves to other ports.

The MCS is chosen before the slot's other users are known, for a PRB with all its layers. With 32 antennas in TDLA30 at 27% of the PRBs, 7.1% of first tries failed with the real receiver and 8.3% with the model, against a target of 10% (simulated, one seed). The fewer antennas are spare, the further a lightly loaded carrier stays under the target.

The model has no uplink SNR for a downlink of 16 layers. A phone is taken to hear with four antennas, the array's other antennas add their gain, and the users of a PRB share the power.

## Credits

A credit counted PRBs times antennas times layers. With 64 antennas a layer would have counted 16 times as much as one of the same site's FDD carriers, though it costs the pool the same. And the least step of 32 PRBs would have been 16,384, more than all that those carriers have. So over four antennas count as four, and the step is that of one block's layers. `du::Cell::antenna_prbs` does the sum for a DU.

## What assumed one user on a PRB

- A carrier's downlink slot had at most 192 KiB, in at most 255 parts, and within one datagram at a small MTU. It now has 192 KiB for every four layers.
- The checker took a block that did not start above the last for another submission of the slot.
- A radio that does not map had a buffer for one carrier's width. Two plain blocks that differ only in `scid` would have overrun it. It now gets no such slot.
- The widest block went by the carrier's streams, and now goes by one block's.
- The rig's queue put only the last user that it had cut short back in line. Any other waited for ever, which also happened on thin links with one user on a PRB.

## Layers from somebody else's radio

`fapi::Site::layers` and `du::Client::layers` take each layer's symbols, and the SINR at any resolution in frequency. The site scales them to the units of its own equaliser and packs them with the same writer, so the pool cannot tell the two apart, and combines one with the other. There is one SINR for the whole slot. [By the earlier figures](equalised-layers.md#what-failed), that loses 0.3 to 0.5 dB with 256QAM at 400 Hz.

## Tests

`ranpool search` gives a tenth of its schedules such carriers. The share is 0 in `search::Options`, since tests name seeds. Of 730 schedules that all had them, two failed. One put a slot of 16 layers at a small MTU into a datagram that was 9 bytes too long, which is mended. The other had 99.6% of a surge on time after a crash, as pools without arrays sometimes do.

The rig makes and equalises all that an array hears on one thread. At a stretch of 20, a tenth of the shipped scenario's slots were late for that. `time_scale: auto` now allows for it. At the 30 that it then chose, the scenario kept all five promises through its kill, with 2,712 blocks delivered and none missed.

The live test first sent nothing at all, and that looked like a starved host. Its network namespace had its loopback down, which `ranpool run` reports only as blank slots.

## What arrays lose, and their limits

With a spare antenna, equalised layers need at most 0.13 dB more signal than every antenna's samples, in the mean over four MCSs. With none, they need up to 0.21 dB more (`bench_phy_tables equalised`). Near an error floor the loss is greater. A block of 106 PRBs at 400 Hz of Doppler loses 0.4 dB with a spare antenna. Without one, 256QAM loses up to 0.6 dB with one layer, and 1.1 with two.

The table has what an array needs beyond a receiver that knows the channel and nulls the other layers. It is for MCS 10 and 19 on 24 PRBs, over the four channels (`bench_phy_tables arrays`). The times are one core's for 273 PRBs in `tdlc300`, on a busy Zen 4 (`bench_phy_tables site`).

| antennas | phones x layers | dB lost | the site's us | its FFTs' us |
| --- | --- | --- | --- | --- |
| 8 | 4 x 1 | up to 3.0 | 1,400 | 1,150 |
| 32 | 1 x 1 | up to 0.7 | 1,200 | 4,600 |
| 32 | 4 x 1 | up to 1.2 | 4,800 | 4,600 |
| 32 | 4 x 2 | up to 1.6 | 10,000 | 4,600 |

At the lowest MCSs each antenna hardly hears the pilots, and an array loses up to 2 dB, or 4 on two PRBs.

- Pair phones of like power and timing. One that is 15 dB weaker than its partners, 1 us apart and 400 Hz off, loses 6 to 10 dB. Ports 4 to 7 do not suit fast trains. A silent phone beside a loud one may not be reported as silent.
- One decoding combines up to 16 transmissions or repetitions of a block, and the next starts afresh. Without `block_check: crc` and whole PDUs, it combines four. Each repetition is decoded with all before it, and its channel is estimated alone. A scenario's scheduler repeats nothing.
- From 64QAM up, errors have a floor in the hardest channels. Those are `tdlc300` with as many layers as antennas, and 400 Hz of Doppler on one antenna.
- The widest DFT-s-OFDM blocks cost up to three times as much as others.
- With one DM-RS symbol, the receiver cannot see a frequency offset. With more, it follows half a turn between neighbouring ones. At 30 kHz that is 1,500 Hz with two and 3,000 Hz with three. It does not undo what an offset leaks between subcarriers.
- The receiver gives less weight to interference, and does not cancel it. It may not see a jammer that spares the pilots.
