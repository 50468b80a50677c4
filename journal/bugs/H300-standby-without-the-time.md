# H300: an upper node without the time took over sites, and sent them no downlink

**Status:** mended, and never released

**Found by** the search, in schedule 26101448.

**How it showed.** An upper node rebooted while all of its own sites were removed or off. When the other upper node died, it took the sites and delivered their uplink. Their downlink stayed blank until the other had taken them back.

**Cause.** After a reboot a node takes the pool's time from its peers. An upper node asked only the sites that were dealt to it, which dates from before it could serve others. The first guess was the schedule's slow and failing disk, but a perfect disk changed nothing.

**Fix.** With shared storage, it asks the other sites while its own are silent.

**Test.** `cases.sim-clock-upper-without-sites-takes-over`.
