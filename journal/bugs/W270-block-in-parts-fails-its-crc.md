# W270: a DU was told that a block had failed its CRC, when the pool had tried only a part

**Status:** mended, and never released

**Found by** a model, with a DU of its own that recorded every PDU and answer on live servers in stretched time.

**How it showed.** Of 1,597 clean first transmissions of 136 to 273 PRBs and up to four layers, 63 were answered `kCrcFailed`, on one-core servers at a `time_scale` of 3. The samples of one then passed 10 times of 10 on an idle pool. A DU would have lowered the MCS of a good link.

**Cause.** A server's NACK says whether the block was decoded only in part, but the site did not tell its MAC.

**Fix.** A whole PDU then ends as `kMissed`. The site still combines and counts it as before. The short form keeps `kFail`, which MACs written for 0.6.0 get today.

**Test.** `du.Overload.ABlockThatIsDecodedOnlyInPartHasNotFailedItsCrc`.
