"""Upper nodes that share their application's storage take over each other's sites.

How long that takes is printed here, and asserted in tests/sim/failover_of_uppers_test.cpp.
"""

from itertools import pairwise

from harness import FaultTest, Node, Pool, now, ranpool
from harness.system import ROOT
from harness.tools import read_json

STORAGE = ROOT / "storage"


def sharing(uppers: int = 2) -> Pool:
    pool = Pool(sites=uppers, uppers=uppers, etcd=True)
    for upper in pool.uppers:
        upper.turn(shared=STORAGE)
    for site in pool.sites:
        site.turn(leave=0.002)
    return pool


def expect_served_by(pool: Pool, upper: Node, site: Node) -> None:
    since, index = now(), int(site.index)

    def is_served() -> bool:
        taken = [call for call in upper.records("number", since=since) if call.place == index]
        sent = {one.slot for one in upper.records("submit", since=since) if one.place == index}
        return len(taken) > 50 and len(sent & {one.slot for one in site.records("air", since=since)}) > 50

    pool.expect(f"{upper} has the uplink and the downlink of {site}", is_served)


def judge(pool: Pool, since: float) -> None:
    until = now()
    ledger = pool.judge()
    places = int(str(pool.settings["carrier.users"]))
    for index, site in enumerate(pool.sites):
        aired = [one for one in site.records("air") if one.time < until]
        blank = [b.slot - a.slot - 1 for a, b in pairwise(aired) if b.time > since and b.slot > a.slot + 1]
        times = sorted(call.time for call in ledger.delivered.values() if call.place // places == index)
        pause_s = max(b - a for a, b in pairwise(times) if since < b < until)
        print(f"{site}: runs of blank slots {blank}, and at most {pause_s * 1000:.1f} ms between deliveries")


class UpperFailover(FaultTest):
    def start(self, pool: Pool) -> Pool:
        self.serving(pool)
        for upper, site in zip(pool.uppers, pool.sites, strict=True):
            expect_served_by(pool, upper, site)
        return pool

    def test_killed_upper_node_loses_its_sites_and_gets_them_back(self) -> None:
        pool, since = self.start(sharing()), now()
        first, second = pool.uppers
        pool.kill(first)
        expect_served_by(pool, second, pool.site)
        self.assertEqual(second.metric("sites_covered"), 1)
        self.assertIn("upper-1 has sites 0-1", pool.command("status").output)
        pool.start(first)
        expect_served_by(pool, first, pool.site)
        pool.expect("it covers for nobody", lambda: second.metric("sites_covered") == 0)
        judge(pool, since)

    def test_paused_upper_node_is_fenced_when_it_wakes(self) -> None:
        pool, since = self.start(sharing()), now()
        first, second = pool.uppers
        pool.pause(first)
        expect_served_by(pool, second, pool.site)
        pool.cut_from_etcd(first)
        pool.resume(first)
        pool.expect("it gives the site up", lambda: first.metric("sites_held") == 0)
        expect_served_by(pool, second, pool.site)
        judge(pool, since)

    def test_unplugged_upper_node_writes_on_and_is_fenced(self) -> None:
        pool, since = self.start(sharing()), now()
        first, second = pool.uppers
        pool.unplug(first)
        expect_served_by(pool, second, pool.site)
        pool.plug(first)
        expect_served_by(pool, first, pool.site)
        judge(pool, since)

    def test_site_is_moved_to_another_upper_node_and_back(self) -> None:
        pool, since = self.start(sharing()), now()
        for upper in reversed(pool.uppers):
            pool.command("move", pool.site, upper, "--wait", 60)
            expect_served_by(pool, upper, pool.site)
        judge(pool, since)

    def test_upper_node_is_drained_removed_and_added(self) -> None:
        pool, since = self.start(sharing()), now()
        first, second = pool.uppers
        pool.drain(first)
        self.assertEqual(pool.stop(first), [0])
        pool.command("remove", first)
        expect_served_by(pool, second, pool.site)
        self.assertEqual(second.metric("sites_covered"), 0)
        self.assertIn("no upper node in service", pool.command("drain", second, check=False).output)
        self.assertIn("add it first", pool.command("move", pool.site, first, check=False).output)
        pool.add(first)
        pool.start(first)
        expect_served_by(pool, first, pool.site)
        judge(pool, since)

    def test_site_and_servers_restart_while_their_upper_node_is_dead(self) -> None:
        pool = self.start(sharing())
        first, second = pool.uppers
        pool.kill(first)
        expect_served_by(pool, second, pool.site)
        assert pool.etcd
        pool.etcd.stop()
        for node in pool.site, *pool.servers:
            pool.kill(node)
            pool.start(node)
            pool.until("it runs", node.metrics)
            expect_served_by(pool, second, pool.site)
        pool.judge()

    def test_move_waits_for_etcd_and_traffic_goes_on(self) -> None:
        pool, since = self.start(sharing()), now()
        first, second = pool.uppers
        assert pool.etcd
        heal = pool.cut_from_etcd(second)
        pool.command("move", pool.site, second)
        pool.etcd.stop()
        heal()
        expect_served_by(pool, first, pool.site)
        self.assertEqual(pool.command("move", pool.site, second, check=False).status, 3)
        pool.etcd.start()
        pool.until("etcd answers", pool.etcd.answers)
        pool.command("move", pool.site, second, "--wait", 60)
        expect_served_by(pool, second, pool.site)
        judge(pool, since)

    def test_failover_waits_for_etcd_and_the_uplink_is_kept(self) -> None:
        pool = self.start(sharing())
        first, second = pool.uppers
        assert pool.etcd
        pool.etcd.stop()
        pool.kill(first)
        pool.expect_service(200)
        expect_served_by(pool, second, pool.sites[1])
        pool.etcd.start()
        expect_served_by(pool, second, pool.site)
        pool.judge()

    def test_sites_of_a_dead_upper_node_are_taken_though_etcd_has_been_emptied(self) -> None:
        pool = self.start(sharing())
        first, second = pool.uppers
        assert pool.etcd
        pool.etcd.stop()
        pool.kill(first)
        pool.etcd.restore(None)
        for site in pool.sites:
            expect_served_by(pool, second, site)
        pool.start(first)
        expect_served_by(pool, first, pool.site)
        pool.judge()

    def test_successor_dies_in_the_middle_of_a_drain(self) -> None:
        pool, since = self.start(sharing(3)), now()
        first, *others = pool.uppers
        pool.command("drain", first)
        pool.until("one takes the site", lambda: any(one.metric("sites_held") == 2 for one in others))
        survivor, victim = sorted(others, key=lambda one: one.metric("sites_held"))
        pool.kill(victim)
        pool.drain(first)
        for site in pool.sites:
            expect_served_by(pool, survivor, site)
        judge(pool, since)

    def test_upper_node_with_other_storage_declines_a_site(self) -> None:
        pool = sharing()
        first, second = pool.uppers
        second.turn(shared=ROOT / "other-storage")
        self.start(pool)
        since = now()
        pool.command("move", pool.site, second)
        pool.expect("it declines", lambda: second.metric("sites_declined") == 1)
        pool.expect("it gives it back", lambda: "upper-0 has sites 0" in pool.command("status").output)
        expect_served_by(pool, first, pool.site)
        self.assertEqual([call for call in second.records("number") if call.place == 0], [])
        judge(pool, since)

    def test_damaged_log_of_one_site_stops_no_other_upper_node(self) -> None:
        pool = self.start(sharing(3))
        first, *others = pool.uppers
        assert pool.etcd
        pool.etcd.stop()
        pool.kill(first)
        log = max((STORAGE / "site-0").glob("*.log"), key=lambda path: int(path.stem))
        whole = log.read_bytes()
        log.write_bytes(bytes(8) + whole[8:])
        pool.etcd.start()
        pool.expect("both decline", lambda: all(one.metric("sites_declined") == 1 for one in others))
        pool.expect("both log the cause", lambda: all(f"{log} is damaged" in one.log() for one in others))
        for upper, site in zip(others, pool.sites[1:], strict=True):
            expect_served_by(pool, upper, site)
        log.write_bytes(whole)
        pool.start(first)
        expect_served_by(pool, first, pool.site)
        pool.expect("the page ends", lambda: not any(one.metric("sites_declined") for one in others))
        pool.judge()

    def test_crashes_in_turn_leave_no_doubt_with_shared_storage(self) -> None:
        pool = self.start(sharing())
        for node in *pool.servers[:2], pool.site:
            pool.kill(node)
            pool.start(node)
            pool.until("it runs", node.metrics)
            pool.serve(400)
        pool.allow(1.2, pool.pages)
        self.assertEqual(pool.judge().unsettled_ends(), [])

    def test_application_that_shares_nothing_is_never_failed_over(self) -> None:
        pool = self.serving(Pool(sites=2, uppers=2, etcd=True))
        first, second = pool.uppers
        for ran in (
            pool.command("move", pool.site, second, check=False),
            pool.command("drain", first, check=False),
        ):
            self.assertEqual(ran.status, 2)
            self.assertIn("does not share its storage", ran.output)
        pool.kill(first)
        pool.serve(300)
        self.assertEqual(second.metric("sites_held"), 1)
        pool.start(first)
        pool.judge()

    def test_page_stays_accepted_after_empty_storage_is_adopted(self) -> None:
        load = {"traffic.uplink_load": 0.1, "traffic.downlink_load": 0.1}
        pool = self.use(Pool(one_host=True, rig=("site", "upper"), settings=load))
        upper, storage = pool.upper, pool.folder / "shared-ledgers"
        storage.mkdir()
        pool.start()
        pool.until("it delivers", lambda: upper.metric("delivered_total") > 50)
        pool.drain(pool.site)
        pool.stop(*pool.running())
        storage.rename(pool.folder / "lost")
        storage.mkdir()
        self.assertTrue(pool.start_adopting())
        pool.start()
        pool.add(pool.site)
        pool.expect("it pages", pool.pages)
        before = upper.metric("delivered_total")
        pool.expect("it delivers", lambda: upper.metric("delivered_total") > before + 100)
        pool.accept()
        pool.expect("the page ends", lambda: not pool.pages())
        after = upper.metric("delivered_total")
        pool.expect("it delivers", lambda: upper.metric("delivered_total") > after + 100)
        self.assertEqual(pool.pages(), [])

    def reference_pool(self) -> Pool:
        load = {"traffic.uplink_load": 0.1, "traffic.downlink_load": 0.1}
        return self.use(Pool(sites=2, uppers=2, etcd=True, rig=("site", "upper"), settings=load))

    def test_reference_application_fails_over_and_is_checked(self) -> None:
        self.share_fail_over_and_check(self.reference_pool())

    def test_reference_application_takes_its_ledgers_into_shared_storage(self) -> None:
        pool = self.reference_pool()
        pool.start()
        pool.until("both deliver", lambda: all(one.metric("delivered_total") > 50 for one in pool.uppers))
        pool.stop(*pool.uppers)
        self.share_fail_over_and_check(pool)

    def share_fail_over_and_check(self, pool: Pool) -> None:
        STORAGE.mkdir()
        for upper in pool.uppers:
            (upper.folder / "shared-ledgers").symlink_to(STORAGE)
        first, second = pool.uppers
        pool.start()
        pool.until("both deliver", lambda: all(one.metric("delivered_total") > 50 for one in pool.uppers))
        pool.expect("both serve", lambda: all(one.metric("sites_serving") == 1 for one in pool.uppers))
        pool.kill(first)
        pool.expect("the other has both sites", lambda: second.metric("sites_serving") == 2)
        pool.start(first)
        pool.expect("the site goes back", lambda: first.metric("sites_serving") == 1)
        acked = pool.site.metric("acked_total")
        pool.until("50 ACKs", lambda: pool.site.metric("acked_total") >= acked + 50)
        for nodes in pool.sites, pool.running():
            pool.stop(*nodes)
        ranpool("gather", *pool.folders(), "--out", "run")
        ran = ranpool("check", "run", check=False)
        promises = read_json("run/report.json")["promises"]
        self.assertLessEqual({name for name, held in promises.items() if not held}, {"on_time"}, ran.output)

    def test_draining_upper_takes_back_a_site_that_no_other_can_serve(self) -> None:
        pool = self.serving(sharing(3))
        leaving, heir, dead = pool.uppers
        pool.kill(dead)
        pool.until("the first takes its site", lambda: leaving.metric("sites_held") == 2)
        for upper in heir, leaving:
            upper.host.fail_disk("storage/site-2", writes=True)
        pool.until("both fail with it", lambda: "cannot take site-2" in heir.log())
        pool.command("drain", leaving)
        pool.until_map_is_read(leaving, heir)
        leaving.host.fail_disk()
        expect_served_by(pool, leaving, pool.sites[2])
        heir.host.fail_disk()
        pool.kill(heir)
        pool.start(heir)
        pool.expect("the drain ends", lambda: leaving.metric("out_of_service"))
        pool.judge()

    def test_upper_that_is_cut_off_from_its_site_alone_loses_it(self) -> None:
        pool = self.serving(sharing())
        heal = pool.cut([pool.upper], [pool.site])
        expect_served_by(pool, pool.uppers[1], pool.site)
        heal()
        expect_served_by(pool, pool.upper, pool.site)
        pool.judge()

    def test_draining_upper_keeps_a_site_that_its_heir_cannot_reach(self) -> None:
        pool = self.start(sharing())
        leaving, heir = pool.uppers
        heal = pool.cut([heir], [pool.site])
        pool.allow(0.4)  # The site's last answer to the heir counts for 0.25 s.
        pool.command("drain", leaving)
        pool.until_map_is_read(leaving, heir)
        has_left = pool.allow(0.8, lambda: leaving.metric("out_of_service"))
        self.assertFalse(has_left, "the only node that reaches the site may be stopped")
        expect_served_by(pool, leaving, pool.site)
        heal()
        pool.drain(leaving)
        expect_served_by(pool, heir, pool.site)
        pool.judge()

    def test_draining_upper_keeps_a_site_that_its_heir_has_just_lost(self) -> None:
        pool = self.start(sharing())
        leaving, heir = pool.uppers
        pool.cut([heir], [pool.site])
        pool.command("drain", leaving)
        has_left = pool.allow(0.8, lambda: leaving.metric("out_of_service"))
        self.assertFalse(has_left, "the only node that reaches the site may be stopped")

    def test_upper_drains_while_its_site_is_down(self) -> None:
        pool = self.start(sharing())
        leaving, heir = pool.uppers
        pool.kill(pool.site)
        pool.allow(0.4)
        pool.command("drain", leaving)
        pool.expect("the drain ends", lambda: leaving.metric("out_of_service"))
        pool.start(pool.site)
        expect_served_by(pool, heir, pool.site)
        pool.judge()
