"""A virtual machine that is paused with all its clocks airs no old slot when it resumes."""

import time

from harness import TIME_SCALE, FaultTest, Pool, now, open_bug

SLOT_S = 0.0005
PAUSE_S = 0.1


class PausedMachine(FaultTest):
    @open_bug("W13")
    def test_machine_of_a_site_is_paused_with_its_clocks(self) -> None:
        pool = self.serving(Pool())
        site, frozen = pool.site, 0.0
        stale = []
        for _ in range(5):
            pool.pause(site)
            pool.until_paused(site)
            began = now()
            # A machine that is paused receives nothing.
            heal = pool.cut([site], [*pool.servers, pool.upper])
            pool.allow(PAUSE_S)
            heal()
            frozen += now() - began
            site.host.set_clock(0, frozen)
            due = (time.time() - pool.epoch_s) / TIME_SCALE
            before = site.count("air")
            pool.resume(site)
            pool.serve()
            # The first may have been under way at the pause.
            stale += [air.slot for air in site.records("air")[before + 1 :] if air.slot * SLOT_S < due - 0.05]
        self.assertEqual(stale, [], "slots aired over 50 ms late")
