# The keyed check

**Problem.** Every datagram is sealed once and verified once or twice. A server of 30 sites handles about 250 datagrams and
1.3 MB a slot, with 2,000 us of core time for everything. So both the cost of a call and the cost of a byte count.

**Options.** Nanoseconds for one tag, from `bench_node` on one core of a busy Zen 5 virtual machine:

| bytes | 100 | 500 | 1,500 | 9,000 |
| --- | --- | --- | --- | --- |
| Poly1305, OpenSSL's EVP_MAC, without making the one-time key | 114 | 206 | 341 | 780 |
| GMAC, OpenSSL's EVP interface | 167 | 214 | 324 | 1,183 |
| GMAC, OpenSSL's GCM layer called directly | 70 | 101 | 215 | 1,072 |
| GMAC, Intel's Multi-Buffer Crypto library 1.3 | 32 | 35 | 66 | 342 |

**Choice.** GMAC. Within OpenSSL 3.0 it is a draw: Poly1305 wins on jumbo frames and loses on everything else. What decided
is that Debian has a second implementation of the same function that uses 512-bit carry-less multiplies. It takes the
check from about 8% of such a server to under 3%, by the table. That library is x86 only, so OpenSSL's stays as the
portable one, and a test holds both to the same tags at every length up to 1,200 bytes and a spread beyond.

**Without AVX-512** that library multiplies 128 bits at a time, and the check took up to 17% of a server. Zen 3 and Intel's processors without AVX-512 can multiply 256, so `avx2_gmac.cpp` does, with three
multiplications a vector and one reduction in 512 bytes. Median nanoseconds for one warm tag, by turns in one process on a loaded Emerald Rapids virtual machine. [Live on Zen 3](roofline-of-0.7.md) it saves 8% of a busy server.

| bytes | 101 | 500 | 1,470 | 8,950 |
| --- | --- | --- | --- | --- |
| the library, held to AVX2 | 72 | 124 | 269 | 1,307 |
| **our own, at 256 bits** | 52 | 84 | 159 | 582 |
| the library, with AVX-512 | 61 | 76 | 118 | 422 |
| our own, at 512 bits: a draw, so it was dropped | 54 | 70 | 116 | 445 |

**Nonces.** A repeated nonce gives away GMAC's key. NIST SP 800-38D (8.3) allows a key 2^32 uses unless its IVs are deterministic and of 96 bits, and Kestrel's
office key passes that within an hour.

| option | conforms | against it |
| --- | --- | --- |
| Each thread counts up from a random 96-bit start, as first built | no | a repeat's chance passes 2^-32 after two years |
| Sender, thread and a count that never restarts, under the long-lived key | yes | rests on a file or a clock. A restored file or a clock set back would repeat nonces silently |
| Random starts, under a subkey for each second of the time sent | while rates and clocks behave | no sender can enforce a limit on the sum of all senders, and a clock that stands still keeps its subkey |
| A subkey for each thread, from a random salt | yes | a server seals with three sealers in turn, so each peer would keep three subkeys of 1 kB warm for it |
| A subkey for each life of a node, from a salt that its threads share | yes | chosen. Office traffic, and a site's two directions, no longer share one expanded key |

The subkey is one block of AES-CMAC, as in [XAES-256-GCM](https://c2sp.org/XAES-256-GCM); [the wire format](fronthaul-conformance.md#the-keyed-check) has the fields. They fit the old
nonce and the reserved 16 bits, so no datagram grew. That leaves the salt 64 bits, which is enough because the sender and its life go into the subkey too: salts
need differ only between starts that took the same life number.

Each thread keeps its own subkeys, in a hash table of fixed size: 0.9 MB for 240 sites, of which it touches those that it talks with. A new subkey is tried in a
spare place and kept only if the tag is right, so a forgery displaces nothing. A replay or a stolen site key can displace one subkey a datagram, which costs one more derivation.

Nanoseconds for a datagram of 100 bytes, from `bench_node` on one core of an idle Zen 5 virtual machine, with warm caches:

| | seal | open, from 30 senders | from 240 | forged, with an unknown salt |
| --- | --- | --- | --- | --- |
| long-lived keys | 29 | 18 | 18 | 18 |
| subkeys | 30 | 24 | 26 | 233 |

Live, `ranpool run scenarios/capacity.yaml --set duration_s=3 --set sites=72`, in 20 pairs of runs with seeds 1 to 20 and alternating order. A change is the mean over the pairs, with its standard error:

| core seconds, median | long-lived keys | subkeys | change |
| --- | --- | --- | --- |
| servers, busy | 19.28 | 19.44 | 1.4% +- 0.8 |
| of that, outside jobs and turns: reading, sending and the check | 6.72 | 6.86 | 2.5% +- 0.5 |
| of that, jobs, which did not change and so show the host's speed | 9.74 | 9.79 | 0.6% +- 0.9 |
| servers' busy time over their jobs' | | | **0.8% +- 0.2** |
| sites, busy | 12.45 | 12.58 | 1.3% +- 0.8 |
| runs that held | 15 | 13 | |

**Keys.** One for each site and one for the office, derived from a master with HMAC-SHA-256. A radio unit is on a roof, and
its key must not let anyone speak for another site.

**Wrong guesses.** That the bytes would dominate. Through EVP, 100 of the 167 ns for a small datagram go on the
interface itself, and most datagrams are small.

That the warm benchmark would predict the cost of subkeys. It gives about 4 ns a datagram, and live it is about 30. In a profile the look-up is a quarter
of the rise, and most of the rest is inside GMAC, probably because more keys are each used less often and fall out of the cache.

## One pass that checks and gathers

Since [parcels](parcels.md), the decoding job checks samples while it copies them, and fetches the next run meanwhile. No library has such a pass, so our own code now serves AVX-512 too. In the prototype's duel on Zen 5, that pass and an inline cover made the server cost 0.976.

The prototype had the algorithm twice, and only the wider copy had the pass. It is now written once, in `wide_gmac-inl.h`, and each width gives only its vector's operations. Those are not Highway's, since its AVX2 target does not include VPCLMULQDQ and would multiply one block at a time.
A test holds every variant to OpenSSL's tag and to a plain copy, at 6,000 lengths and alignments.

Median nanoseconds to check and copy, by turns in one process on a loaded Emerald Rapids:

| | 8,800 bytes, from memory | from the cache | 1,400 bytes, from memory | from the cache |
| --- | --- | --- | --- | --- |
| 256 bits, and then a copy | 1,872 | 1,139 | 685 | 380 |
| **256 bits, one pass** | 1,596 | 908 | 701 | 403 |
| the same, fetching 4 kB ahead and not 2 | 1,571 | 919 | 727 | 400 |
| **512 bits, one pass** | 1,406 | 688 | 582 | 290 |
| the same, fetching into the second cache | 1,439 | 699 | 633 | 297 |
| the same, 8 kB ahead | 1,453 | 713 | 643 | 291 |

A wrong guess was that fetching into the second cache would keep more lines in flight.

The nonce and the bare tag were each stored in narrow parts and loaded whole. Such a load waits until all earlier stores are done, and those are the copy's. Loading them as they were stored took `Aes::encrypt` from 0.54 us a busy carrier-slot to 0.07, and the whole check from 7.0 to 6.6, in one live profile of each.

## Clones

A clone of a running process [repeats its nonces](bugs/S1306-clone-reuses-nonces.md).

| option | verdict |
| --- | --- |
| Notice the clone, by `MADV_WIPEONFORK` or a virtual machine's generation, and draw a new salt | rejected. Not every snapshot tells, and one may fall between the look and the seal |
| A nonce from the processor's generator for each datagram | rejected. The envelope has 48 bits for it |
| AES-CMAC or HMAC | not built. Both are serial, so each byte would cost several times as much |
| AES-GCM-SIV | rejected. Neither OpenSSL 3.0 nor the Multi-Buffer library has it |
| Encrypt the GMAC as one AES block, under a key of its own | chosen |

That is the encrypted Wegman-Carter construction, and both parts are as before. Under a repeated nonce it is a block cipher over a universal hash, as AES-GCM-SIV's tag is. So two tags show nothing unless their hashes collide.

Nanoseconds for a datagram of 100 bytes, from `bench_node` with warm caches. Each is the least of five runs by turns, on a loaded Xeon virtual machine. No live run was timed, and cold keys will cost more.

| | seal | open, from 30 senders | from 240 | forged, with an unknown salt |
| --- | --- | --- | --- | --- |
| bare | 42 | 39 | 39 | 282 |
| encrypted | 62 | 66 | 63 | 416 |

## AEGIS, built and not applied

`paths/aegis.patch` replaces GMAC by AEGISMAC-128X2. GMAC takes 7% of a busy server on Zen 3, which multiplies without carries slowly and does AES rounds quickly.

Live there, sealing and checking took 6.2 to 6.8 us a busy carrier-slot with GMAC, and 2.6 to 2.9 with AEGIS, in six runs of each by turns. The second build also received 5 kB less, which is about 0.2 us of that (est). [The roofline](roofline-of-0.7.md#a-second-attempt) has the runs.

**With AVX-512 it gains nothing.** These are nanoseconds for one warm tag, over three medians by turns on a loaded Emerald Rapids. At about 11 datagrams a carrier-slot that is a loss of about 0.6 us there (est), less what GMAC's 1 kB of tables a key cost when cold. No live run on such a host was made.

| bytes | 101 | 1,470 | 8,950 |
| --- | --- | --- | --- |
| **AEGIS with VAES** | 96 to 119 | 156 to 186 | 399 to 523 |
| AEGIS with AES-NI alone | 171 to 188 | 293 to 330 | 862 to 1,028 |
| AEGIS with SSSE3 and no AES instructions | about 3,000 | about 6,500 | about 22,000 |
| AEGIS in portable code | about 130,000 | about 490,000 | about 1,250,000 |
| GMAC at 512 bits | 47 to 58 | 94 to 106 | 378 to 394 |
| GMAC at 256 bits | 40 to 48 | 130 to 170 | 524 to 600 |
| OpenSSL's GMAC | 96 to 133 | 228 to 237 | 940 to 987 |

All nodes must agree, so it would be the one path, and it is much less code. A key needs no expanding, and the RFC allows this MAC's nonces to repeat. So the subkeys and their cache would go, with three implementations and one library.
Debian 12 has no library of it, so `aegis.cpp` follows the RFC on Highway's AES round. Tests hold it to the RFC's vector, and to its authors' Python at 140 lengths. It has not been run on ARM.

A wrong guess was that it would be three times as fast everywhere. The first version took about 550 ns for the longest size, with a branch and a dozen copies between registers in each update.
With its rounds in software inlined, the file also took minutes to compile. The two rows without AES instructions are from then.

**Why it was left out.** Whole runs gained only about 2% on Zen 3, and hosts with AVX-512 would lose. It would put our own cryptography in place of a library's. It had met no fault test, and one of six stretched live runs with it printed only four kept promises, for a cause that was not found.
