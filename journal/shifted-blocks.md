# Blocks that are read some bits off

**Problem.** A phone that has missed a grant sends UCI of another length than its PDU says ([W600](bugs/W600-shifted-block-passes.md)). With one element less, plane n of the soft bits is off by n before the UCI, and by n + 1 behind it.
Padding reads the same at any offset, so the decoder follows the stretch that has most of the parity. Turning every column of a code word gives a code word, and shifting a message keeps its CRC if only zeros fall off. So the shifted block passes both checks. So does a block of zeros.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Encode again, and count the soft bits that disagree | A shifted sparse word disagrees in a few dozen, far fewer than noise turns at a working SNR. A limit that catches it would also fail right blocks under a spur, or under HARQ-ACK that punctures |
| Fail every block that can be shifted | That is nearly every padded block, since a MAC header begins with a zero |
| Compare the block with each rival, under each length of UCI | Chosen. Noise and interference that both words meet alike cancel |

A rival is a shift that equals a turn of each column, so a random block seldom has one, and pays for reading a few bits. The block must lead each rival by 12 nats, summed over its transmissions.
Behind the UCI only its total length matters, and that part mostly decides. If it does not, the fields are laid out in each likely way. Only the last code block is checked, since it has the block's CRC.

## Wrong guesses

- **A shift is as far as it looks.** Ones that all wrap round their columns make a shift of Z less the turn. One of 240 bits was a turn of 48.
- **One field changes.** One more element of CSI and one less of HARQ-ACK shifted half of a short PUSCH.
- **A rival's turn is exact.** The decoder passes a word with a few checks unmet. One bit may now stray over a column's edge, and four where parity is not asked for. With one there too, 1 of 1.6 million passed shifted.
- **Zeros that fit well are zeros.** The message's own zeros vouched for a word whose parity was too weak to tell. Only the parity counts for zeros now.

## Figures

`bench_wrong_passes --benchmark_filter=misread`, simulated in white noise at 4 and 18 dB over Shannon's bound. It draws 1 to 128 PRBs, all modulations, one or two layers, and changes of one or two UCI fields in both directions. The same blocks went to both receivers.

| UCI | Content | Transmissions | Blocks | Wrong in 0.7.0 | Wrong now | Right in 0.7.0 | Right now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| differs | sparse | 1 | 480,000 | 3,234 | 17 | 24,212 | 24,191 |
| differs | sparse | up to 4 | 480,000 | 5,514 | 23 | 122,132 | 103,808 |
| differs | random | 1, and up to 4 | 320,000 | 10 | 1 | 19,463 | 19,386 |
| differs | zeros | 1, and up to 4 | 320,000 | 0 | 0 | 296,696 | 183,711 |
| as told | sparse | 1 | 480,000 | 0 | 0 | 450,749 | 450,418 |
| as told | sparse | up to 4 | 480,000 | 0 | 0 | 476,088 | 475,996 |
| as told | random | 1, and up to 4 | 320,000 | 0 | 0 | 308,932 | 308,932 |
| as told | zeros | 1 | 160,000 | 0 | 0 | 150,252 | 74,469 |
| as told | zeros | up to 4 | 160,000 | 0 | 0 | 158,645 | 119,711 |

No shifted block passes. The 41 that are left are zeros, which is [W612](bugs/W612-uci-of-zeros-fills-a-block.md). Half of the blocks with several transmissions repeat redundancy version 0.

The receiver's mean time for a block was measured once, on a shared host. At QPSK it went from 21 to 33 us for padding, and to 71 us for one byte among zeros, which has up to 24 rivals. At 64QAM it went from 32 to 48 and 81 us. Random blocks took 21 and 19 us at QPSK, and 28 both times at 64QAM.

## What no receiver can do

**Ties.** If all of a word's ones lie in one stretch, and none is at a column's edge, the block with one UCI and its shift with another make the same samples. A receiver that passes the one passes the other wrongly. This one passes neither. Another redundancy version spreads the parity over all planes, and settles it. A MAC that repeats version 0 gets failures until it gives the block up.

**No wrong block at all.** For blocks A and B, the noise that turns A's samples into B's has a chance above zero in any Gaussian channel. The receiver sees only the sum. So if it ever passes B, it sometimes passes B where A was sent, and only a receiver that passes nothing is never wrong. A longer check lowers that chance, but a standard phone sends 16 or 24 bits. [Standard blocks](standard-blocks.md) has the rate in white noise.

**Verdict of a second model: both hold.** A tie is refused, which is the safe answer. Against noise no wait or refusal helps, short of passing nothing, since any finite number of transmissions can be turned in the same way.
That excuses only noise. [W612](bugs/W612-uci-of-zeros-fills-a-block.md) needs none, and refusing blocks of zeros would end it, so it rightly stayed open until that was done. That no shifted block passes is measured, and not proved.

## Zeros

The figures above are from when zeros passed on the evidence of their parity. A tester then got zeros with no UCI at all, from a phone that used another size ([W1250](bugs/W1250-other-size-passes-as-zeros.md)). Only the last option was built.

| Option | Verdict |
| --- | --- |
| A stricter test of the soft bits | It cannot help where the samples are the same |
| Ask for two transmissions, one of which starts in the parity | It makes the case rarer, but the phone can repeat its mistake. A MAC that repeats version 0 would never pass zeros anyway |
| Never pass zeros | Chosen. It is a tie like the others, and it deletes the test of parity |

Read as an uplink MAC PDU, zeros are CCCH messages whose every field is zero, with no padding subheader. So only test programs send them. The rig's devices and the examples that upload files put a length first. The plain codec still decodes zeros.

The same benchmark now passes no wrong block of the 960,000 sparse ones whose UCI differs, where 40 passed before.

## Without a rival

Some blocks have too many rivals to try: those that [another size and another UCI](bugs/W1700-other-size-and-uci-pass-together.md) make together, and those whose [UCI reaches the last symbol](bugs/T1702-padded-block-stalls-a-server.md). They are judged by their own ones.
A transmission *contradicts* a block if a run of its ones is absent by 12 nats. A quarter of a transmission is *in step* if two of its planes each show their ones by 12 nats. Another UCI moves each plane by another distance, so a misread block fits one plane at a time.

To see how much that lets through, it was applied to every block of the benchmark above. These are wrong passes among 480,000 sparse blocks whose UCI differs, with one transmission and with up to four (simulated).

| Rule | One | Up to four |
| --- | --- | --- |
| One quarter in step, in place of all rivals | 20 | 50 |
| Two quarters | 1 | 17 |
| One quarter, and the rivals are still compared behind the UCI | 0 | 6 |
| Two quarters, likewise | 0 | 1 |
| Two redundancy versions, likewise | 0 | 0 |

The last is safe, but at a high rate version 0 has its ones in one plane, so a right block then needs three transmissions. The rule that landed takes two versions, or two quarters that nothing contradicts. With one quarter, 1 of 9,000 misread blocks of two symbols passed: it fitted one plane before the UCI's end, and the next behind it.

A wrong guess was that a shorter block always leaves a CRC of zeros. Shifted later, it has some of those zeros at its start.

With all of it, no wrong block passes in the benchmark. Of 480,000 right sparse blocks, 449,788 pass at once, where 450,749 did in 0.7.0.
