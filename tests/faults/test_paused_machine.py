"""A virtual machine that is paused with all its clocks airs no old slot when it resumes."""

import threading
import time

from harness import TIME_SCALE, FaultTest, Node, Pool, now

SLOT_S = 0.0005
PAUSE_S = 0.1


def give_the_radio_a_clock(pool: Pool) -> float:
    """It runs on through any pause. Returns when its slot 0 began, as `now` gives it."""
    # A stall between the two readings makes it later.
    epoch = min(-(time.time() - pool.epoch_s) / TIME_SCALE + now() for _ in range(5))
    pool.site.turn(radio_epoch_s=epoch * TIME_SCALE, radio_slot_s=SLOT_S * TIME_SCALE)
    pool.serve()
    return epoch


class PausedMachine(FaultTest):
    def expect_only_timely_slots(self, pool: Pool, epoch: float, resumed: float) -> None:
        """The radio refuses what is old, and the site counts that."""
        site = pool.site
        refused = site.records("too_late")
        self.assertTrue(all(one.value for one in refused), "a slot came under another's number")
        pool.expect(
            "refusals are counted", lambda: site.metric("slots_refused_by_radio_total") >= len(refused)
        )
        # One may have been under way at the pause, and is noted only now.
        aired = site.records("air", since=resumed)[1:]
        self.assertEqual([one.slot for one in aired if epoch + (one.slot + 1) * SLOT_S < resumed], [])

    def test_paused_machine_is_told_nothing_and_its_radio_airs_no_old_slot(self) -> None:
        pool = self.serving(Pool())
        site, frozen, epoch = pool.site, 0.0, give_the_radio_a_clock(pool)

        def expect_downlink(since: float) -> None:
            pool.expect("it airs again", lambda: site.count("air", since=since) > 200)
            self.expect_only_timely_slots(pool, epoch, since)

        for _ in range(5):
            pool.pause(site)
            began = now()
            heal = pool.cut([site], [*pool.servers, pool.upper])
            pool.allow(PAUSE_S)
            frozen += now() - began
            site.host.set_clock(-frozen, frozen)
            resumed = now()
            pool.resume(site)
            pool.allow(0.02)
            heal()
            pool.serve()
            expect_downlink(resumed)
        pool.kill(pool.servers[0])
        expect_downlink(now())
        pool.judge()

    def test_machine_that_is_paused_with_the_whole_pool_airs_no_old_slot(self) -> None:
        pool = self.serving(Pool(one_host=True))
        epoch = give_the_radio_a_clock(pool)
        pool.pause(*pool.nodes)
        began = now()
        pool.allow(PAUSE_S)
        pool.site.host.set_clock(0, now() - began)
        resumed = now()
        pool.resume(*pool.nodes)
        pool.expect("the radio gets old slots", lambda: pool.site.count("too_late", since=resumed) > 100)
        self.expect_only_timely_slots(pool, epoch, resumed)
        pool.judge()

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

    def test_paused_machine_is_not_told_the_time_but_gets_what_was_sent_meanwhile(self) -> None:
        pool = self.serving(Pool())
        site, frozen = pool.site, 0.0
        for _ in range(5):
            pool.pause(site)
            began = now()
            pool.allow(PAUSE_S)
            frozen += now() - began
            site.host.set_clock(-frozen, frozen)
            due = (time.time() - pool.epoch_s) / TIME_SCALE
            before, resumed = site.count("air"), now()
            pool.resume(site)
            pool.serve()
            stale = [air.slot for air in site.records("air")[before:] if air.slot * SLOT_S < due - 0.05]
            # A turn may have been under way, with two slots due.
            self.assertLessEqual(len(stale), 2, stale)
        pool.expect("it airs again", lambda: site.count("air", since=resumed) > 50)

    def small_steps_follow_a_pause(self, pool: Pool, node: Node, site: Node) -> None:
        # Too long to be followed at once, and too short for one answer to move the node.
        pause_s, step_s = 0.03, 5e-6
        pool.pause(node)
        began = now()
        time.sleep(pause_s * TIME_SCALE)
        frozen = now() - began
        node.host.set_clock(0, frozen)
        resumed, is_back = now(), threading.Event()

        def keep_stepping() -> None:
            steps = 0
            while not is_back.wait(SLOT_S / 2 * TIME_SCALE):
                steps += 1
                node.host.set_clock(steps % 20 * step_s, frozen)

        stepper = threading.Thread(target=keep_stepping)
        stepper.start()
        try:
            pool.resume(node)
            pool.expect("it airs while the steps go on", lambda: site.count("air", since=resumed) > 300)
        finally:
            is_back.set()
            stepper.join()
        pool.judge()

    def test_small_steps_follow_a_pause_of_the_sites_machine(self) -> None:
        pool = self.serving(Pool(sites=3))
        self.small_steps_follow_a_pause(pool, pool.sites[2], pool.sites[2])

    def test_small_steps_follow_a_pause_of_the_upper_nodes_machine(self) -> None:
        pool = self.serving(Pool(sites=3))
        self.small_steps_follow_a_pause(pool, pool.upper, pool.site)
