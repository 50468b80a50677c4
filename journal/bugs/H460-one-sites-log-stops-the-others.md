# H460: one site's log or Receiver stopped the node's other sites

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** With shared storage, one blocked Receiver took another site's ACKs to 0. A site whose syncs failed ended the node that had taken it over.

**Cause.** `unsynced` counts the node's latest calls, so one old call kept all later ones unsynced. What it threw named no site.

**Fix.** `Application::unsynced_of` counts each site's calls by themselves. A failure comes out of `has_lost`, and a site that was taken from another node is then given back. A node still exits if one that it had from its start fails.

**Test.** `faults.site_whose_sync_hangs_holds_up_no_other` and `faults.taken_site_whose_log_fails_is_given_back`.
