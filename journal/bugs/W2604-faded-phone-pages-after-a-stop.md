# W2604: a stop and start of the pool pages if a phone stays faded

**Status:** open

**Found by** a model that saw `faults.pool_is_stopped_twice` fail once, on overloaded CPUs.

**How it showed.** A whole pool was stopped and started while some phones were faded, and their MAC went on sending the same blocks. `RanpoolLossNotRuledOut` fired, with "Awaited: none", though the site had kept its state. The judge found no block lost.

**Cause.** By reading, it is what [W70](W70-stop-of-all-nodes-pages.md) left. A site cannot seal while an acknowledged block waits behind an open one. All servers then restart, so only a closed roll can settle that run, and no roll closes while that block waits. A doubt pages after a second.

`faults.pool_is_stopped_twice` keeps its phones faded until it has had its ACKs. In the run that failed, its two later lives took 1.06 s of air time up to the page.

**Tried.** Nothing was built. A fix must show that the site still has a third copy of every block in doubt, and a mistake in that would hide a loss.

**Test.** `faults.stop_and_start_raise_no_page_while_a_phone_stays_faded` is marked.
