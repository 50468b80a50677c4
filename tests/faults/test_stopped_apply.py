"""A change that `apply` accepts keeps every number's meaning, and leaves a pool that follows the map."""

import json
import shutil
from pathlib import Path

from harness import FaultTest, Pool, edit, open_bug
from harness.growth import (
    apply,
    apply_stopped,
    expect_all_follow,
    expect_carrier,
    grow,
    install,
    stop_all,
    wanted,
)
from harness.system import ROOT, Ran
from harness.tools import REFUSED


def with_a_longer_silence(file: Path) -> Path:
    edit(file, r"silence_us: \d+$", "silence_us: 250")
    return file


def cells_of_first_site(pool: Pool) -> list[str]:
    saved = json.loads((pool.site.folder / "applied.json").read_text())
    return [cell[-1] for cell in saved["sites"][0]["cells"]]


class StoppedApply(FaultTest):
    def assert_refused(self, ran: Ran, cause: str) -> None:
        self.assertEqual(ran.status, REFUSED, ran.output)
        self.assertIn(cause, ran.output)

    def test_stopped_apply_keeps_the_numbers_of_cells_and_users(self) -> None:
        pool = self.serving(Pool(etcd=True, settings={"carriers_per_site": 3}))
        apply(pool, "roof,north,51 roof,south,51 roof,west,51")
        pool.leave_blocks_waiting()
        stop_all(pool)
        ran = apply_stopped(pool, with_a_longer_silence(wanted(pool, "roof,west,51 roof,north,51")))
        self.assertIn("Carrier 1 of site-0: from 51 to 0 PRBs", ran.output)
        pool.site.turn(load=0.3)
        pool.start()
        expect_carrier(pool, pool.site, 2)
        self.assertEqual(cells_of_first_site(pool), ["north", "-", "west"])
        pool.judge(may_alarm=True)

    def test_stopped_apply_replaces_a_setting_that_an_earlier_release_allowed(self) -> None:
        pool = self.serving(Pool(one_host=True))
        pool.until("the store has its configuration", (pool.folder / "pool-config.json").exists)
        stop_all(pool)
        for stored in pool.folder / "pool-config.json", pool.folder / "applied.json":
            edit(stored, r"advance_us: \d+", "advance_us: 1400")
        ran = apply_stopped(pool, wanted(pool), check=False)
        self.assertEqual(ran.status, 0, ran.output)
        pool.start()
        pool.expect_service()
        pool.judge()

    @open_bug("O855")
    def test_stopped_apply_gives_carriers_more_users(self) -> None:
        pool = self.serving(Pool(etcd=True))
        stop_all(pool)
        file = wanted(pool)
        edit(file, "users: 4$", "users: 8")
        ran = apply_stopped(pool, file, check=False)
        self.assertEqual(ran.status, 0, ran.output)
        pool.start()
        pool.expect_service()

    def test_stopped_apply_refuses_what_no_stop_allows(self) -> None:
        Path("first.csv").write_text("site,cell,prbs\nharbour,a,\nalder,a,\n")
        pool = self.serving(Pool(sites=2, etcd=True, settings={"cells": "first.csv"}))
        first = Path(shutil.copy(pool.folder / "pool.yaml", "first.yaml"))
        ran = apply_stopped(pool, with_a_longer_silence(wanted(pool)), check=False)
        self.assert_refused(ran, "still runs")
        stop_all(pool)
        file = wanted(pool)
        edit(file, "users: 4$", "users: 8")
        self.assert_refused(apply_stopped(pool, file, check=False), "carrier.users cannot change from 4 to 8")
        for cells, cause in (
            ("alder,a,51 harbour,a,51", "has had another number"),
            ("harbour,a,51 harbour,b,51 alder,a,51", "More take a new pool"),
        ):
            install(pool, first)
            self.assert_refused(apply_stopped(pool, wanted(pool, cells), check=False), cause)
        install(pool, first)
        pool.start()
        pool.expect_service()
        pool.judge()

    def test_pool_that_was_numbered_anew_is_numbered_back(self) -> None:
        pool = self.serving(Pool(etcd=True))
        first = Path(shutil.copy(pool.folder / "pool.yaml", "first.yaml"))
        pool.leave_blocks_waiting()
        stop_all(pool)
        file = wanted(pool)
        edit(file, "users: 4$", "users: 8")
        # As 0.7.0 did unasked.
        apply_stopped(pool, file, "--renumber")
        self.assertEqual(pool.site.host.run(*pool.site.command(), check=False).status, REFUSED)
        self.assert_refused(apply_stopped(pool, first, check=False), "--renumber")
        apply_stopped(pool, first, "--renumber")
        pool.start()
        pool.judge(may_alarm=True)

    def test_renumber_takes_the_order_of_cells_from_the_file(self) -> None:
        Path("first.csv").write_text("site,cell,prbs\nroof,north,\nroof,south,\n")
        pool = self.serving(Pool(one_host=True, settings={"cells": "first.csv", "carriers_per_site": 2}))
        stored, saved = pool.folder / "pool-config.json", pool.folder / "applied.json"
        pool.until("the store has its configuration", stored.exists)
        stop_all(pool)
        # As 0.7.0 left it after a file with another order.
        document = json.loads(stored.read_text())
        document["sites"][0]["cells"].reverse()
        for file in stored, saved:
            file.write_text(json.dumps(document))
        pool.command("apply", pool.folder / "pool.yaml", "--stopped", "--renumber")
        cells = json.loads(stored.read_text())["sites"][0]["cells"]
        self.assertEqual([cell[-1] for cell in cells], ["north", "south"])

    def test_stopped_apply_adds_a_server_as_its_first_change(self) -> None:
        pool = self.serving(Pool(servers=2, etcd=True))
        stop_all(pool)
        server = pool.add_host("server")
        apply_stopped(pool, with_a_longer_silence(wanted(pool)))
        pool.add(server)
        pool.start()
        expect_all_follow(pool)
        pool.drain(pool.servers[0])
        pool.expect_service()
        pool.judge()

    def test_second_stopped_apply_deals_sites_to_other_shards(self) -> None:
        pool = self.serving(Pool(sites=2, etcd=True, settings={"pool.cores_per_server": 2, "pool.shards": 2}))
        for weights in [5, 1], [1, 5]:
            stop_all(pool)
            file = wanted(pool)
            edit(file, "^pool:$", f"pool:\n  site_weights: {weights}")
            apply_stopped(pool, file)
            pool.start()
            expect_all_follow(pool)
            pool.expect_service()
        pool.judge()

    def test_site_that_starts_without_the_store_after_a_stopped_apply_restarts(self) -> None:
        pool = self.serving(Pool(etcd=True, settings={"carriers_per_site": 2}))
        apply(pool, "roof,north,51 roof,south,51")
        stop_all(pool)
        apply_stopped(pool, wanted(pool, "roof,south,51 roof,north,51"))
        site = pool.site
        (site.folder / "applied.json").unlink(missing_ok=True)
        heal = pool.cut_from_etcd(site)
        site.may_exit = True
        pool.start()
        pool.until("it answers", site.metrics)
        pool.allow_service(0.2)
        self.assertEqual(site.count("air", "pass", since=site.started), 0)
        heal()
        pool.expect("it ends", lambda: not site.is_running)
        self.assertEqual(site.reap(), 1)
        pool.start(site)
        pool.expect_service()
        self.assertEqual(cells_of_first_site(pool), ["north", "south"])
        pool.judge()

    def changed_from_another_folder(self) -> Pool:
        pool = self.serving(Pool(etcd=True, settings={"carriers_per_site": 2}))
        colleague = Path(shutil.copytree(pool.folder, ROOT / "colleague"))
        for cells in "roof,north,51 roof,south,51", "roof,south,38 roof,north,51":
            apply(pool, cells)
        pool.until_map_is_read(*pool.nodes)
        pool.folder = colleague
        return pool

    def test_apply_from_another_folder_follows_what_a_restored_store_has_lost(self) -> None:
        pool = self.changed_from_another_folder()
        assert pool.etcd
        etcd = pool.etcd
        etcd.restore(None)
        pool.until("etcd answers", etcd.answers)
        pool.expect(
            "the store has the pool's configuration again",
            lambda: (
                "version 2." in apply(pool, "roof,south,38 roof,north,51", "--dry-run", check=False).output
            ),
        )
        self.assertIn("Carrier 1 of site-0: from 38 to 24", apply(pool, "roof,south,24 roof,north,51").output)
        pool.command("advance", 10)
        expect_all_follow(pool)
        pool.judge()

    def test_version_that_a_restored_store_gives_again_reaches_every_node(self) -> None:
        pool = self.changed_from_another_folder()
        assert pool.etcd
        etcd = pool.etcd
        stop_all(pool)
        etcd.restore(None)
        pool.until("etcd answers", etcd.answers)
        self.assertIn("version 1.", apply(pool, "roof,north,51").output)
        pool.start()
        pool.expect("the site takes it", lambda: cells_of_first_site(pool) == ["north", "-"])
        expect_all_follow(pool)
        pool.judge()

    def test_apply_from_a_folder_that_was_edited_is_refused(self) -> None:
        pool = self.serving(Pool(etcd=True))
        file = pool.folder / "pool.yaml"
        for pattern, text in ("servers: 3$", "servers: 4"), ("silence_us: 200$", "silence_us: 250"):
            before = edit(file, pattern, text)
            self.assert_refused(
                pool.command("apply", shutil.copy(file, "new.yaml"), check=False), "Put that file back"
            )
            file.write_text(before)

    def test_site_in_service_does_not_become_another(self) -> None:
        pool = self.use(Pool(sites=2, one_host=True))
        apply(pool, "mill,a,51 dock,a,51")
        self.assert_refused(apply(pool, "mill,a,51 arena,a,51", check=False), "drain it first")
        pool.command("drain", pool.sites[1])
        self.assertIn("Carrier 0 of site-1: from 0 to 51", apply(pool, "mill,a,51 arena,a,51").output)

    def test_new_site_is_dealt_past_a_removed_upper_node(self) -> None:
        pool = self.serving(Pool(servers=2, sites=2, uppers=2, etcd=True))
        gone = pool.sites[1], pool.uppers[1]
        pool.drain(gone[0])
        pool.command("remove", *gone, "--force")
        pool.stop(*gone)
        pool.expect_service(50, *grow(pool, "site", "site"))

    def test_new_host_gets_an_address_book_that_is_in_utf16(self) -> None:
        pool = Pool(servers=2, etcd=True)
        for book in (folder / "network.yaml" for folder in pool.folders()):
            book.write_text(book.read_text(), encoding="utf-16")
        grow(self.serving(pool), "server")
        expect_all_follow(pool)

    def test_apply_from_an_older_copy_undoes_nothing(self) -> None:
        pool = self.use(Pool(one_host=True))
        older = shutil.copy(wanted(pool), "older.yaml")
        apply(pool, "roof,north,24")
        self.assert_refused(pool.command("apply", older, check=False), "would undo a change")
        self.assertIn("from 24 to 51 PRBs", pool.command("apply", older, "--undo").output)

    def test_another_kind_for_an_added_cell_undoes_nothing(self) -> None:
        pool = self.use(Pool(one_host=True))
        for cells in "roof,a,51", "roof,b,51":
            apply(pool, cells)
        file = wanted(pool, "roof,b,51")
        edit(file, "antennas: 1$", "antennas: 2")
        self.assertIn("of another kind", apply_stopped(pool, file).output)
