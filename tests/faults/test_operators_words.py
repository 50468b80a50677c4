"""`ranpool pool accept` and `adopt` cover what the operator saw, and no other node or later event."""

import shutil

from harness import FaultTest, Node, Pool
from harness.growth import sharing
from harness.system import ROOT


def expect_refusal(pool: Pool, upper: Node) -> None:
    upper.may_exit = True
    pool.start(upper)
    pool.until("it has its turn or ends", lambda: not upper.is_running or not upper.metric("awaits_turn"))
    if upper.status != 4:
        raise AssertionError(f"{upper} was not refused")
    upper.reap()
    upper.may_exit = False


def lose_the_last_blocks(pool: Pool) -> None:
    pool.power_off(*pool.uppers)
    pool.serve()
    pool.power_off(*pool.sites)
    pool.destroy(*pool.servers)


class Accept(FaultTest):
    def test_accept_covers_no_loss_of_an_upper_node_that_is_down(self) -> None:
        pool = self.serving(Pool(sites=2, uppers=2, etcd=True))
        first, last = pool.uppers
        lose_the_last_blocks(pool)
        pool.start(*pool.servers, *pool.sites, first)
        pool.until("the first pages", lambda: first.metric("runs_in_doubt"))
        pool.accept()
        pool.expect("its page ends", lambda: not first.metric("runs_in_doubt"))
        pool.start(last)
        pool.expect("the last pages", lambda: last.metric("runs_in_doubt"))

    def test_accept_covers_no_later_loss_of_a_site_that_is_cut_off(self) -> None:
        pool = self.serving(Pool(etcd=True))
        heal = pool.cut([pool.site], [pool.upper])
        pool.until("the site is silent", lambda: not pool.upper.metric("sites_serving"))
        pool.accept()
        pool.until("the word is read", lambda: "accepted" not in pool.command("status").output)
        pool.allow(0.05)
        lose_the_last_blocks(pool)
        heal()
        pool.start()
        pool.expect("it pages", pool.pages)

    def test_accept_ends_the_page_of_an_upper_node_that_has_stopped_since(self) -> None:
        pool = self.serving(Pool(etcd=True))
        lose_the_last_blocks(pool)
        pool.start()
        pool.expect("the store shows a page", lambda: "paging" in pool.command("status").output)
        pool.stop(pool.upper)
        pool.accept()
        pool.start()
        pool.expect_service()
        pool.allow(1.2, pool.pages)
        self.assertEqual(pool.pages(), [])

    def test_upper_node_whose_ledger_is_behind_exits_with_1(self) -> None:
        load = {"traffic.uplink_load": 0.1, "traffic.downlink_load": 0.1}
        pool = self.use(Pool(one_host=True, rig=("site", "upper"), settings=load))
        upper, storage = pool.upper, pool.folder / "shared-ledgers"
        storage.mkdir()
        pool.start()
        pool.until("it delivers", lambda: upper.metric("delivered_total") > 50)
        pool.stop(upper)
        shutil.rmtree(storage / "site-0")
        self.assertTrue(pool.start_adopting())
        pool.until("it pages", lambda: upper.metric("ledgers_behind"))
        self.assertEqual(pool.stop(upper), [1])


class Adopt(FaultTest):
    def test_adopt_for_a_node_that_runs_lets_no_later_start_through(self) -> None:
        pool = self.serving(Pool(etcd=True))
        upper = pool.upper
        pool.adopt(upper)
        pool.expect("the node ends it", lambda: "adopted" not in pool.command("status").output)
        pool.stop(upper)
        upper.ledgers.rename(ROOT / "unmounted")
        expect_refusal(pool, upper)
        (ROOT / "unmounted").replace(upper.ledgers)
        self.assertFalse(pool.start_adopting())

    def test_adopt_after_a_refusal_is_for_that_ledger_alone(self) -> None:
        pool = self.serving(Pool(etcd=True))
        upper = pool.upper
        pool.stop(upper)
        shutil.copy(upper.ledgers, "backup")
        self.assertFalse(pool.start_adopting())
        pool.stop(upper)
        shutil.copy("backup", upper.ledgers)
        expect_refusal(pool, upper)
        pool.adopt(upper)
        upper.ledgers.unlink()
        expect_refusal(pool, upper)
        shutil.copy("backup", upper.ledgers)
        self.assertFalse(pool.start_adopting())
        pool.expect("it pages", lambda: upper.metric("ledgers_behind"))

    def test_restored_store_brings_no_used_adopt_back(self) -> None:
        pool = self.serving(Pool(etcd=True))
        upper = pool.upper
        assert pool.etcd
        pool.stop(upper)
        pool.adopt(upper)
        snapshot = pool.etcd.snapshot()
        self.assertFalse(pool.start_adopting())
        pool.power_off(upper)
        pool.etcd.restore(snapshot)
        pool.until("etcd answers", pool.etcd.answers)
        upper.ledgers.rename(ROOT / "unmounted")
        expect_refusal(pool, upper)
        (ROOT / "unmounted").replace(upper.ledgers)
        self.assertFalse(pool.start_adopting())

    def test_adopt_for_one_upper_node_is_for_no_other(self) -> None:
        pool = self.serving(sharing(Pool(sites=2, uppers=2, etcd=True)))
        first, standby = pool.uppers
        pool.command("move", pool.sites[1], first, "--wait", 60)
        pool.stop(standby)
        pool.stop(first)
        pool.adopt(first)
        standby.turn(shared=ROOT / "mount-point")
        pool.start(standby)
        pool.until("it decides", lambda: standby.metric("sites_declined") + standby.metric("sites_held") == 2)
        self.assertEqual(standby.metric("sites_held"), 0)
        pool.until("it gives them back", lambda: "upper-1 has no site" in pool.command("status").output)
        self.assertNotIn("upper-1 may go on", pool.command("adopt").output)
        self.assertNotIn("upper-1 may go on", pool.command("adopt", "--empty").output)
        self.assertIn("again with --empty", pool.command("adopt", standby).output)
        pool.adopt(standby, empty=True)
        pool.expect("it takes them once it is named", lambda: standby.metric("sites_held") == 2)

    def test_adopt_names_the_heir_whose_empty_ledger_it_passes_over(self) -> None:
        pool = self.serving(sharing(Pool(sites=2, uppers=2, etcd=True)))
        first, heir = pool.uppers
        pool.stop(first, heir)
        shutil.rmtree(ROOT / "storage/site-0")
        pool.start(heir)
        pool.until("it is refused", lambda: "upper-1 came with an empty" in pool.command("status").output)

        def is_given_back() -> bool:
            return "upper-0 has sites 0" in pool.command("status").output

        # It tries again after each `adopt`, and a site's name covers the node that holds it.
        def is_paused_between_tries() -> bool:
            pool.resume(heir)
            if not is_given_back():
                return False
            pool.pause(heir)
            pool.allow(0.05)  # A claim may be on its way to the store.
            return is_given_back()

        pool.until("it gives the site back", is_paused_between_tries)
        for names in [pool.site.name], [first.name], list[str]():
            said = pool.command("adopt", *names, "--empty").output
            self.assertNotIn("none has been refused", said)
            self.assertIn("`ranpool pool adopt DIR upper-1 --empty`", said)
        pool.resume(heir)
        pool.expect("its log names the flag", lambda: "gone for good, add --empty" in heir.log())
        pool.adopt(heir, empty=True)
        pool.expect("that command gives it the site", lambda: heir.metric("sites_held") == 2)

    def test_adopt_admits_an_empty_ledger_only_once_that_was_refused(self) -> None:
        pool = self.serving(Pool(etcd=True))
        upper = pool.upper
        pool.stop(upper)
        shutil.copy(upper.ledgers, "backup")
        self.assertFalse(pool.start_adopting())
        pool.stop(upper)
        upper.ledgers.unlink()
        pool.adopt(upper, empty=True)
        expect_refusal(pool, upper)
        self.assertIn("Mount the storage", upper.log())
        shutil.copy("backup", upper.ledgers)
        self.assertFalse(pool.start_adopting())
        pool.expect("it pages", lambda: upper.metric("ledgers_behind"))
