# H8501: a site that has never run holds up every drain and restart

**Status:** mended. It was new in 0.8.0.

**Found by** a model that followed the operator's procedures. Another had met it while it worked on [the refused submissions](../refused-submissions.md), and called it O7201.

**How it showed.** `ranpool pool apply` added a site whose host was not installed yet. From then on no server's drain ended, and no restarted server was ready. `remove --force` did not help.

**Cause.** An upper node answered "not yet" to a server's question about a site's roll whenever it had claimed that site and did not serve it. That is right during a takeover. But the ledger of a new site waits for `pool init` for as long as the operator likes.

**Fix.** The node gives that answer only while it will soon serve the site. While it waits for the operator, or for an application that has not answered for 500 ms, it gives none. The server then asks the site itself, as it does while an upper node is away, and waits for none that is silent.

**Test.** `faults.rolling_restart_ends_before_an_applied_site_is_added`, and its twin with shared storage, which drains the upper nodes too. Both fail without the fix.

**Cost.** None was found.

**Not chosen:** to answer "yes" for a site that has never had a turn. After the loss of both the store and the ledger such a site may be running, and only it knows its roll.
