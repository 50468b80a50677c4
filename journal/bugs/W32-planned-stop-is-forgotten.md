# W32: a site with a new folder gives false gaps if it is started twice, or its upper node's folder is new too

**Status:** mended

**With the [ledger](../ledger.md).** A stop seals the run in the application's ledger, so no file in a folder is needed to remember it. `faults.folders_of_a_site_and_its_upper_node_are_installed_anew_during_a_planned_stop` plays it. The rest of this file describes 0.6.0.

**Found by** a model that tested the library and `ranpool upper` on real processes, with time stretched 10 times. It is the rest of [W30](W30-folder-installed-anew.md).

**How it showed.** A pool was stopped, and a site's folder installed anew while its state stayed. The site was started alone, stopped, and started with the rest. That gave four gaps of unknown length and the alarm, in 3 plays of 3. So did a new folder for the upper node too.

**Cause.** The first start kept which start had stopped only in its own memory. And an upper node with no `lineage/` does not know the site's last start.

**Fix.** The state keeps that start until the doubt is over.

**What is left.** The site's users carry on only if the last start that its upper node knows is the one that stopped. Otherwise another may have served, and the state be an old copy ([L31](L31-old-state-trusted.md)). Keep `lineage/` and `NODE.age` when you install a folder anew.

**Test.** `faults.site_with_a_new_folder_is_started_alone_and_stopped_again`. `folders_of_a_site_and_its_upper_node_are_installed_anew_during_a_planned_stop` shows what is left, and is marked as open.

**Cost.** None.

**Tried.** On paper: the servers' word for the last start. One that has met the new start has forgotten it, and one that was away names an older one, which would trust an old copy and use numbers twice.
