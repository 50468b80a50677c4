# H59: a host that is renamed and gets its name back stops its own node as replaced

**Status:** mended

**Since the ledger.** Nothing reads a host's name. `faults.host_is_renamed_and_gets_its_name_back` now restarts a server and a site too. The rest of this file describes 0.6.0.

**Found by** a model that retested that fix on real processes.

**How it showed.** A pool ran from one folder on one host. While the host had another name, one more server first started, and the upper node restarted. At its next restart, under the first name, the upper node stopped as replaced, in 3 plays of 3.

**Cause.** Two names beside one machine id pass for two hosts. So the start under the second name began a lineage, and the next one inherited the older.
Since the second part of L68's fix, an upper node stops whenever it has run under another name in between. A server or a site stops only if some node first started in its folder meanwhile.

**Fix.** None is possible without L68's loss. Starts under the names A, B and A with one id are a host that got its name back, or a clone that returns after its replacement. The folder and the peers see the same in both, and in the second, blocks go to the old application. So the node stops, and says which file to remove.

**Test.** `faults.host_is_renamed_and_gets_its_name_back`.

**Tried,** on paper. The boot id would show one host if it had not rebooted, but containers share it. That B no longer runs proves nothing after a power cut. L68 says why the hardware does not help.
