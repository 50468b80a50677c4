# From samples to soft bits, and from bytes to symbols

**Problem.** At 30 carriers a core the whole physical layer has about 6 us a carrier-slot, for 9 PRBs up and 16 down. The decoder
needs nearly all of it, so everything around it had to be small. Figures are from `bench_phy` on a busy machine, as they were
when each choice was made.

## Choices

**Bit planes, so no interleaver.** NR's interleaver puts bit j of every symbol in one contiguous run of the code word. A vector
demapper makes exactly that: one vector of first bits, one of second bits. So soft bits and coded bits stay as planes, and neither
side runs an interleaver. The Gray code becomes an XOR of planes.

**Scrambling by carry-less multiplication.** Planes need every qm-th bit of the Gold sequence, from any code block's start.

| option | verdict |
| --- | --- |
| Cache each user's sequence | not built: up to 39 kB a user, and a cache miss a line |
| Word-parallel shift registers with jump-ahead | not built: a matrix product for each code block, then a transposition to planes |
| One 62-bit numerator a plane, times a fixed series | chosen: any stretch costs the same, about 4 ns a PRB |

The price is on processors with no wide carry-less multiply, where Highway splits it into 128-bit steps.

**Two loops, not one.** The plan was one pass from compressed bytes to soft bits. But a PRB is 24 values behind an exponent byte,
which fills three quarters of a vector, and demapping wants full ones. So a code block's samples are expanded into 6 kB or so, and
demapped from there. Off the flat path, the equaliser now [reads the packed bytes](one-estimator.md#the-equaliser).

**Stop at the first failed code block.** One failure already fails the attempt. Failing code blocks cost twice what passing ones
do, and after combining they cost less than a first pass. Stopping took the uplink from 775 to 739 ns a PRB, and large blocks from
712 to 666. The outcome of the attempt is the same. `Config::stop_at_first_failure` keeps the baseline, as the benchmark
`uplink_every_code_block`.

## Wrong guesses

- **That the exact max-log ratio matters.** The first demapper had its extra bend, for four more instructions a plane. Without it,
  the mean loss over 56 points moved by 0.001 dB. It is gone.
- **That arithmetic would dominate.** Half of demodulation was waiting for the samples. Prefetching them first gained nothing:
  GCC had deleted the calls, because a function that only prefetches has no effect that it can see. `objdump` showed it. Forced
  inline, it took small blocks from about 205 to 170 ns a PRB.
- **That the rig's noise was 100 ns a PRB.** It was 460. Box and Muller's method as one loop is a chain of some 150 dependent
  cycles, and Highway's `Iota` inside it went through memory. The same arithmetic in four short loops took the rig's whole uplink
  from 606 to 271 ns a PRB. A table of stored noise would be cheaper still, but then samples repeat, and error rates in the tail
  could not be trusted.
- **That the channel needed floats.** Only the noise's radius does. With the sine, the cosine and the signal in 16 bits, and a shorter
  logarithm, noise and signal fell from 1.15 to 0.55 us a carrier-slot in live sites. Packing mantissas of up to 8 bits as bytes took
  compression from 0.47 to 0.37. A large block's whole capture went from 211 to 121 ns a PRB.
