# W1304: a full ledger forgot blocks, and an old copy then came again

**Status:** mended

**Found by** the model that mended W1302.

**How it showed.** First in a staged test, with more spans than a ledger's 65,536 entries and then a copy from before them. Later it showed by crashes alone: after 20 of a site with 4,096 places, a server's crash handed thousands of synced blocks over again, flagged as possible repeats.

**Cause.** The ledger's size was bounded, and a copy below its floor was not known to have come. Each reboot of a site also took an entry for every place, even an idle one.

**Fix.** The ledger has [no bound](../growing-ledger.md), and idle places add nothing. An application with a fixed `most_entries` gets a ticket at half, and its node stops when it is full.

No ledger of bounded size that never stops can be right, as a second model confirmed. Take more sets of delivered copies than it has states. Two of them share a state, and some copy is in only one. When that copy turns up, it must be handed over in one history, and must not in the other.

**Tests.** `upper.Runs.ALongLedgerRepeatsNoBlock`, `upper.Growth.*`, `faults.old_spool_repeats_nothing_after_many_reboots_of_a_big_site` and `faults.full_ledger_warns_and_then_stops_its_node_and_loses_nothing`.
