# L455: `accept` covered losses that had not paged

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** Given for one upper node's page, it hid a loss at another that was still down. It also settled a site that was cut off and still served, whose later loss was then silent.

**Cause.** It was a flag for each site, which settled whatever the node had when it read it.

**Fix.** Nodes show their pages in the store, each with a name, and `accept` copies those names. See [the operator's word](../operators-word.md).

**Test.** `faults.accept_covers_no_loss_of_an_upper_node_that_is_down` and `faults.accept_covers_no_later_loss_of_a_site_that_is_cut_off`.

**Cost.** A write to the store for each change of a page. A page that comes or changes after the command needs another.
