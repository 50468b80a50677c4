# H820: a site goes round three dead decoders, and never tries a sound one

**Status:** mended, and never released

**Found by** a model that tested the fixes for 0.7.1 on real processes, in stretched time.

**How it showed.** With three decoders of four failing every block, a site had 0 to 14 ACKs a second. 0.7.0 gave about 1,500.

**Cause.** A site passed over at most two servers, so the third blame pardoned the first. That one outranked the untried fourth. Since 3b6f7889 the site keeps a standby for its soft state, so the fourth no longer got in before the pardon.

**Fix.** A server is pardoned only when all that answer have been blamed.

**Tried on paper.** Keeping the limit of two, and preferring the server that was blamed longest ago. The site would still hand itself back to a pardoned server of better rank, again and again.

**Test.** `du.Failures.LeadASiteToTheOnlyServerThatDecodesAndItStaysThere`, with four and eight servers.

**Cost.** A site whose users all fade may try every server, where it tried its first few. It may stay on any of them for 4 s afterwards.
