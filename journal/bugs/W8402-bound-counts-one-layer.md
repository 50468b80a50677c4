# W8402: a wide block of several layers is refused for ever on a thin link

**Status:** mended

**Found by** a model that played PUSCHs through the DU client on a link of 2 Gbit/s.

**How it showed.** An idle pool refused 60 of 60 tries of a block of 4 layers and 80 PRBs, and gave no reason.

**Cause.** The site compared only a block's PRBs with a bound that was worked out for one layer. A radio that combines sends each layer, and several layers have wider samples.

**Fix.** The site also compares the bytes that admission would charge for that very PDU with what the links can take, in `protocol::can_cross`. A DU gets `kInvalid` with the reason, and a `fapi::Site` gets `error_indication`.

**The first fix went too far.** It gave the site's own link and a server's port one slot, as the shared link has. But admission lets a site's oldest block take longer on those. A model that tested the fix found that blocks of 200 to 240 PRBs and several layers had become invalid at 10 Gbit/s, where 0.8.0 served them. The site now allows what admission does, by its own estimate of the time to demodulate.

**Tests.** `du.ThinLink.*`.

**Cost.** A block just above the bound, which used to pass at about its ninth try, is now invalid. The site works out each PDU's bytes once, which was not timed.

**The option that lost.** One bound in PRBs for the most layers would call invalid many blocks of one layer that are served today.
