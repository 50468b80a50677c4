# W601: phones that are out of reach cost other phones all of their HARQ combining

**Status:** mended

**Found by** a model that tested 0.7.0 with a DU of its own, on live servers in stretched time.

**How it showed.** Beside eight such phones, none of a weak phone's 200 blocks was combined with its first transmission of 60 ms before. Now all are.

**Cause.** There were two. The DU gave blocks up without a word, so they filled the client's places, and the oldest block yielded, which was the weak phone's. And the site blamed one decoder after another. A new server has `caught_up` once no plan names soft state that it lacks, which says nothing of a block that is not being planned. With over three servers, both that had it were soon gone.

**Fix.** The client notes after how many failures its DU gives a block up, and such a block yields first. A site keeps a standby that serves well for as long as it may have soft state from before the owner joined. That also covers two servers that return or are added at once.

**Test.** `du.Harq.ABlockThatHasHadItsLastTryYieldsItsPlaceBeforeAnOlderOne` and `du.Harq.UesThatFailCostNoOtherItsSoftState`.

**Cost.** A site takes up to `harq.soft_state_ms` longer to move to two better servers.

**Tried.** The first guess was that the changes of the pair were the whole cause. With that mended, 208 of 208 still failed, and so they did on two servers. Remembering the most failures that the DU had ever resent left 128 of 207 on a busy host, likely since one odd block sets that for good. Keeping a draining standby too made the drain of a whole pair too slow for its tests, so that may still lose soft state, as a failover may.
