# L70: after a power cut, a restored application gives up what servers hold that joined since its backup

**Status:** mended

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** Two spares joined after the application's backup, and held the waiting blocks. After a power cut the application was restored, and the store and those two started late. All 51 to 69 acknowledged blocks in their spools were named as lost. So they were for servers that had been removed and added again, if the store was restored too.

**Cause.** [L56](L56-restored-record-of-the-map.md)'s witness, the latest version of the map that a server has heard of, was only in memory.

**Fix.** A server saves that version in `NODE.progress`, and starts from it or from that of `joined.json`, which 0.4.0 wrote too. It names it in its answers. Like an upper node, it follows no store that has an older one, and logs how to mend that.

**Test.** `faults.application_is_restored_after_a_power_cut_from_before_two_spares_joined` and `application_and_store_are_restored_after_a_power_cut_from_before_two_servers_returned`.

**Cost.** One sync on each server for each version. After a store is restored or emptied, restarting the servers no longer takes the place of `ranpool pool advance`. If every server that answers has a new disk, or stopped before it had saved the version, which takes about 0.1 s, the end is still named as a gap.
