# O8004: an `accept` that came soon after its page did nothing

**Status:** mended

**Found by** CI. A model traced it.

**How it showed.** `faults.page_is_accepted_for_a_site_that_is_cut_off_with_its_upper_node` waited for 60 s, and its page never cleared. The command had ended with 0.

**Cause.** An `accept` covers the page by the name that it has in the store. An upper node that could not prove its ledger paged at once, and counted the site's silence only from when it began to serve. So 20 ms later the page became one about a silent site, with another name, and an `accept` of the first name was dropped without a word.

The command pauses for 250 ms first, which covers that at true time unless the node is held up. In the test's stretched time, the store had the second name after 242 ms. CI's logs do not show the store, so that this was its cause is an inference.

**Fix.** A site that did not answer the inquiry counts as silent from the start, until it is heard. So the page keeps its name.

**Test.** `upper.Backup.ThatNobodyCanProveIsAcceptedAsSoonAsTheStoreShowsItsPage`, which failed without the fix. The fault test is unchanged.

**Cost.** None.

**A wrong guess.** That the node had only been slow, since it counts its lease in the slots that it runs. But the page also waits for such a count, and by the test's length it came nearly on time.

**Option that lost.** To let the first name stand for the second. An `accept` that was given while the site still served would then cover its later silence too.
