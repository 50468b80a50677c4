# W2604: a stop and start of the pool pages if a phone stays faded

**Status:** mended

**Found by** a model that saw `faults.pool_is_stopped_twice` fail once, on overloaded CPUs.

**How it showed.** A whole pool was stopped and started while some phones were faded, and their MAC went on sending the same blocks. `RanpoolLossNotRuledOut` fired, with "Awaited: none", though the site had kept its state. The judge found no block lost.

**Cause.** It is what [W70](W70-stop-of-all-nodes-pages.md) left. A site cannot seal while an acknowledged block waits behind an open one. All servers then restart, so only a closed roll can settle that run, and no roll closes while that block waits. A doubt pages after a second.

**Fix.** A site's intact memory is the truth about its ACKs. So nothing pages while the present run serves and has the memory of every unsettled run. A closed roll and a stopping node already went by that test. The earlier run stays unsettled, so the page comes if the site is then lost.

**Test.** `faults.stop_and_start_raise_no_page_while_a_phone_stays_faded` failed without the fix. `faults.site_that_vouched_for_a_stop_pages_when_it_reboots` holds the other side.

**Cost.** The same history with a site whose memory was put back raises no page either. That is [L842](L842-snapshot-of-a-sites-memory.md).
