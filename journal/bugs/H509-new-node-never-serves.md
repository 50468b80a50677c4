# H509: `apply` adds a node that can never serve

**Status:** mended

**Found by** a model that grew a pool after other routine jobs.

**How it showed.** A new site was dealt to a removed upper node. With a `network.yaml` in UTF-16, a new host exited with 2.

**Cause.** Sites were dealt without the map. The address book's bytes were stored as if they were UTF-8.

**Fix.** New sites are dealt past removed upper nodes, and the address book is converted.

**Test.** `faults.new_site_is_dealt_past_a_removed_upper_node` and `faults.new_host_gets_an_address_book_that_is_in_utf16`.

**Cost.** None.
