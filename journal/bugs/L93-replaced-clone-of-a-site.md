# L93: a replaced clone of a site takes the place back on a shared folder

**Status:** mended, under the assumption that one host at a time has the address

**Since the ledger.** The two hosts have [one folder id](../turns.md), so whichever has the address serves. The replacement runs on, and every acknowledged block comes, some of them late. `faults.replaced_clone_of_a_site_boots_while_its_replacement_is_cut_off` asserts that. The rest of this file describes 0.6.0.

**Found by** a model that tried the fix of L91, on real processes. It is [L68](L68-hosts-share-a-machine-id.md) for sites.

**How it showed.** Two hosts had one machine id and one folder, and names of their own. The old site booted while its replacement was unplugged. It got 1,089 ACKs, and the replacement then exited. Nobody checked whether blocks were lost. In a folder in which an earlier pool had shown both names, 0.5.0 stopped the old site. One play each.

**Cause.** By reading, only upper nodes note which host name ran last, and L91's fix ignores an earlier pool's files.

**Fix.** None: it was found too late to have one tested. L91's fix stays, since it ends a loss that was measured. Give each host its own machine id.

**Test.** `faults.replaced_clone_of_a_site_boots_while_its_replacement_is_cut_off`.

**Cost.** None.
