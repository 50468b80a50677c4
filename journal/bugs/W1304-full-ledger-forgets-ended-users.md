# W1304: a full ledger forgets blocks, and an old copy then comes again

**Status:** open

**Found by** the model that mended W1302.

**How it showed.** In a staged test. It takes more spans than a site's ledger has entries, 65,536 by default, and then a copy from before them, as from an old spool. The block is flagged as one that may repeat.

**Cause.** The ledger's size is bounded, and a copy below its floor is not known to have come.

**Fix.** None was built, and no ledger of bounded size can have one. Take more sets of delivered copies than the ledger has states. Two of them share a state, and some copy is in only one. When that copy turns up, it must be handed over in one history, and must not in the other. The flag says just that.

| Option | Why not |
| --- | --- |
| Drop the copy, or leave it with its holders | An acknowledged block of a second host of the site would never come |
| Refuse blocks in place of forgetting | Each restart of a site adds a span for each busy place. So every site would at last stop for good |
| Forget only once every server has said that it holds no such copy | One dead server would stop the site, and an old disk could still bring one back |
| Let the ledger grow without end | `most_entries` promises an application its bound |

**Test.** `upper.Runs.AFullLedgerRepeatsNoBlock`, which is marked.

**A second model's verdict: the proof holds** for a ledger of bounded size that never stops its site. It does not show that this ledger forgets as late as it could.
