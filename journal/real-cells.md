# The cells that real radios have

Of 23 public gNB files for commercial radios, 13 lacked only a PUSCH in the special slot. Models that played a DU found four more gaps: a carrier above point A, PUSCH repetition, a train's frequency offset, and a second TDD pattern in one network. All figures here are simulated, or from live pools in stretched time.

## Patterns, special slots and offsets

A `Carrier` is passed by value on the slot path, so its own pattern is a view of a string that lasts. A carrier with none of the three adds nothing to the fingerprint, the store's document or the saved sheet. So what release 0.7.1 stored still compares equal, and a store stays in format 2 until a cell needs more.

**A special slot is used only where it is stated,** or by a DU. That keeps the load of every scenario, and no site's program is asked for a slot that it does not expect. The windows and the cores' rhythm weigh a tick by its symbols. A DU's unstated slot counts as four uplink symbols.

**The rig keeps a block's size.** There were two ways to give it special slots:

| | |
| --- | --- |
| A short form with fewer symbols | It was built, and taken out. A block's size would depend on its first slot, so the history, the checker, surviving HARQ state and the library's `block_bytes` would all need that. It could go again only in a slot of its own kind. And a load in PRBs would carry a quarter of the bytes, so `size` would be too low |
| A whole PDU of the same size on more PRBs | Chosen. Only `SlotRoom` knows, and all counts stay in the PRBs of a whole slot |

Twenty simulated cases under `DDDSU` were played again with `6:4:4`, and all held. Of 500 searched schedules with such cells, none failed.

**Inside the pool, PRBs count from the carrier's first.** Only the pilots' sequence knows the offset. Counting from point A would have made every bitmap nine times as long. The third copy outlives a configuration, so it must state the offset, and its label has no spare byte. The offset lies in 12 spare bits of the tail's `tb_size`. Every PUSCH of such a carrier then has a tail, which costs a plan 41 bytes.

## Repetition

A DU gives each repetition as a PDU of its own, and does not say how many will follow. So gathering them at the site into one attempt was not possible. Each is an ordinary attempt, and a block may now have many open. That decodes up to 136 receptions for 16 that all fail, but it ends at the first that passes, and such blocks are narrow.

What had rested on one open attempt for a block:

- **The third copy.** The site dropped a block's samples when it planned it, since no ACK could be pending. Now it drops none while another attempt is open.
- **Soft state.** A standby kept a slot's samples only at its deadline, four slots too late for a takeover. A decoding now takes what it lacks from the open slots. Keeping a transmission cleared all later ones, which must now spare those that overtook it.
- **Decoding the third copy again** tried every combination, and 16 transmissions have 65,535. It now tries the 136 without gaps first, and still ends with all.
- **One delivery.** The client decoded a retransmission of a delivered block alone, which would deliver it twice. A PDU that was reported before the last answer was due is now `kNeedless`. A later one is a real retransmission, by a DU that did not get the answer in time.

**Wrong guess:** that 16 in place of four is only a gain. A wrong and loud reception then spoilt 16 transmissions, where a test allows eight. So the ninth is tried alone, and the tenth has all again.

The search's own MAC repeats its blocks on any carrier above point A, and none of 2,000 `ledger` schedules failed. In three live runs of each split, a server was killed while eight phones repeated 16 times. All 288 blocks of each run came, and none twice.

How many repetitions a block of 85 bytes on 8 PRBs and two antennas took, in eight tries each:

| SNR, dB | -6 | -8 | -10 | -12 | -13 | -14 | -15 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `radio.combining: pool` | 2 | 2 to 3 | 3 to 5 | 6 to 10 | 10 to 11 | 12 to 16; two failed | all failed |
| `radio` | 2 | 3 | 3 to 5 | 6 to 8 | 8 to 13 | 15; four failed | all failed |

The last doubling gains under 2 dB and not 3, since each channel is estimated alone. Estimating across slots (DM-RS bundling) was not tried.

## Fast trains

The estimator folds all pilot symbols into two, and so could tell only the offset that the outer two do. Now the correlations of all pairs give the turn for each symbol, which is taken out before the fold. Two pilot symbols never reach that code.

The SNR in dB for 10% of errors, with pilots in 2, 7 and 11, on two antennas and 24 PRBs unless stated:

| | Before | Against a still channel | Also against a straight line |
| --- | --- | --- | --- |
| QPSK, no offset | -5.9 | -5.9 | -5.9 |
| QPSK, 1,900 Hz | -5.7 | -5.9 | -5.9 |
| QPSK, 2,334 Hz | never | -5.9 | -5.9 |
| QPSK, 3,334 Hz, four pilot symbols | never | -5.5 | -5.5 |
| 64QAM, 900 Hz | 12.5 | 12.1 | 12.1 |
| `tdla30` at 400 Hz, 2 PRBs, one antenna | 21.8 | 22.6 | 21.8 |
| `tdlb100` at 1,200 Hz, 8 PRBs | 6.1 | 12.5 | 6.1 |

**What failed:** the first test asked only whether a turn explains the symbols better than none. A fast fade passes that too, and lost 6 dB. The turn must now also beat the straight line that the tracker would have fitted.

On a busy host, an estimate with three pilot symbols and four antennas took 1.35 us in place of 1.24 for 4 PRBs, and 36.6 in place of 34.9 for 273.
