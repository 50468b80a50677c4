# W603: with `radio.combining: radio`, every timing offset is 0

**Status:** mended

**Found by** a model that tested 0.7.0 with a DU of its own, on live servers in stretched time.

**How it showed.** Phones that were 1 us early or 2 us late were measured as on time. Now 0 of 306 offsets are off by 300 ns.

**Cause.** Combining takes the channel's phase out, and the delay with it.

**Fix.** The combiner puts the delay that it has found back into its stream. So the server measures it, for any MAC and with no new message.

**Test.** `du.Khz/Spacing.TheTimingOffsetOutlastsCombiningAtTheRadio`.

**Cost.** One complex product for each combined element. A late phone's stream no longer takes the server's flat path. In simulation, with a delay of 700 ns, the SNR for 10% errors rose by 0.09 dB at most, over 16 mixes of channel, antennas, width and MCS.
