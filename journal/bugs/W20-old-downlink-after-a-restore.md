# W20: an application that returns from a backup has an ended UE's downlink aired to the present one

**Status:** mended

**Found by** a model, on real processes with time stretched (`backup_airs_old_downlink.py`).

**How it showed.** One restart in five aired 4 such slots. With the upper node's datagrams to the site cut, they went on for as long as the cut.

**Cause.** The upper node submits as soon as it knows the site's boot. That is before the site has repeated its marks, from which it learns which users have ended.

**Fix.** `ru/turnover.cpp`. A site at which any user has ended airs only for the life of the upper node that it has heard last, and only slots that were handed in after that life had shown that it knows each place's generation.

**Test.** `faults.application_returns_from_a_backup_with_downlink_for_an_ended_ue`.

**Tried.** The first fix left a restarted site's downlink blank while the end of one of its UEs was not synced, as a model found. The upper node now tells each place's generation while a `Welcome` waits for a sync, and echoes the `Leave` of a user that it has ended (`faults.site_restarts_while_the_end_of_a_ue_is_not_synced`).

**Cost.** At such a site, after its own restart or its upper node's, the downlink is blank until the two have heard each other, and `downlink.lead_slots` more.
