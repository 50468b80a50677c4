"""The DU of examples/du keeps what docs/du.md promises. tests/du has the deadlines, on a virtual clock."""

import math
import shutil
import statistics
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from harness import FaultTest, Node, Pool, open_bug
from harness.system import BUILD, Word

CELL: dict[str, Word] = {
    "carrier.prbs": 52,
    "carrier.scs_khz": 15,
    "carrier.users": 128,
    "carrier.block_check": "crc",
    "downlink.advance_us": 300,
}


class Line(NamedTuple):
    event: str
    handle: int
    cell: int
    slot: int
    rnti: int
    rest: list[str]


def log_of(du: Node) -> Path:
    return Path(f"{du.name}.pdus")


def lines_of(du: Node) -> list[Line]:
    """Of its present life. The last may be half written."""
    rows = (line.split() for line in log_of(du).read_text().split("\n")[:-1])
    return [Line(row[0], int(row[1]), int(row[2]), int(row[3]), int(row[4]), row[5:]) for row in rows]


class Du(FaultTest):
    def configured(self, dus: int = 1, settings: Mapping[str, Word] | None = None) -> Pool:
        settings = CELL | {"pool.dus": "true"} | dict(settings or {})
        pool = self.use(Pool(sites=dus, uppers=dus, settings=settings, dus=True, etcd=True))
        for du in pool.sites:
            du.other_command = [BUILD / "examples" / "du" / "small_du", du.folder, du.index, 1e6]
            du.options = ["--log", log_of(du), "--keys", du.keys, "--state", du.state]
        return pool

    def start(self, pool: Pool) -> Pool:
        pool.start(*pool.servers, *pool.sites)
        self.expect_service(pool)
        return pool

    def expect_answers(self, pool: Pool, channel: str, *statuses: str) -> None:
        """To 100 of the PDUs that each DU hands in from now on."""
        pool.until("the DUs log", lambda: all(log_of(du).exists() for du in pool.sites))
        last = {du: max((line.handle for line in lines_of(du)), default=0) for du in pool.sites}

        def count(du: Node) -> int:
            answers = (line for line in lines_of(du) if line.event == f"{channel}_answer")
            return sum(line.handle > last[du] and line.rest[0] in statuses for line in answers)

        pool.expect(f"{channel} answers of {statuses}", lambda: all(count(du) >= 100 for du in pool.sites))

    def expect_service(self, pool: Pool) -> None:
        self.expect_answers(pool, "pusch", "ok")
        self.expect_answers(pool, "pdsch", "ok")

    def stop_and_judge(self, pool: Pool) -> None:
        for du in pool.sites:
            self.assertEqual(pool.stop(du), [0])
            lines = lines_of(du)
            pdus = {line.handle: line for line in lines if not line.event.endswith("_answer")}
            puschs, pdschs = (
                [a for a in lines if a.event == f"{kind}_answer"] for kind in ("pusch", "pdsch")
            )
            self.assertEqual(sorted(answer.handle for answer in puschs + pdschs), sorted(pdus))
            for answers in puschs, pdschs:
                for cell in {answer.cell for answer in answers}:
                    slots = [a.slot for a in answers if a.cell == cell and a.rest[0] != "late"]
                    self.assertTrue(slots == sorted(slots), "an answer has overtaken an earlier slot's")
                self.assertEqual([a for a in answers if a.rest[0] in ("wrong", "invalid")], [])

            errors = [float(a.rest[1]) - float(pdus[a.handle].rest[2]) for a in puschs]
            self.assertLess(statistics.median(abs(error) for error in errors if not math.isnan(error)), 2)
            # A UE and a block give the bits, and no others give the same.
            bits = {(a.rnti, pdus[a.handle].rest[0], a.rest[1]) for a in pdschs if a.rest[0] == "ok"}
            self.assertEqual(len({each[:2] for each in bits}), len(bits))
            self.assertEqual(len({each[2] for each in bits}), len(bits))

    def test_du_is_served_while_each_server_is_killed_in_turn(self) -> None:
        pool = self.start(self.configured())
        for server in pool.servers:
            pool.kill(server)
            self.expect_service(pool)
            pool.start(server)
            pool.until(f"{server} answers", server.metrics)
            self.expect_service(pool)
        self.assertEqual(pool.upper.metric("lost_blocks_total"), 0)
        self.stop_and_judge(pool)

    def test_du_is_served_through_a_partition_and_answered_with_no_server(self) -> None:
        pool = self.start(self.configured())
        heal = pool.cut([pool.servers[0]], [*pool.servers[1:], pool.site])
        self.expect_service(pool)
        heal()
        pool.unplug(pool.site)
        self.expect_answers(pool, "pusch", "missed", "refused")
        pool.plug(pool.site)
        self.expect_service(pool)
        pool.kill(*pool.servers)
        self.expect_answers(pool, "pusch", "missed", "refused")
        self.expect_answers(pool, "pdsch", "missed")
        pool.start(*pool.servers)
        self.expect_service(pool)
        self.assertEqual(pool.upper.metric("lost_blocks_total"), 0)
        pool.kill(*pool.servers)
        self.stop_and_judge(pool)

    def test_two_dus_with_two_tdd_cells_are_refused_and_served_in_an_overload(self) -> None:
        cells: dict[str, Word] = {"carriers_per_site": 2, "carrier.scs_khz": 30, "carrier.tdd": "DDDSU"}
        pool = self.start(self.configured(2, cells | {"fronthaul.site_gbps": 0.15}))
        pool.expect(
            "their links are full", lambda: all(du.metric("refused_for_site_link_total") for du in pool.sites)
        )
        self.expect_answers(pool, "pusch", "refused")
        self.expect_service(pool)
        self.stop_and_judge(pool)

    def test_du_is_served_again_after_a_stop_a_crash_a_reboot_and_a_pause(self) -> None:
        pool = self.start(self.configured())
        self.stop_and_judge(pool)
        for end in pool.stop, pool.kill, pool.power_off:
            end(pool.site)
            log_of(pool.site).unlink()
            pool.start(pool.site)
            self.expect_service(pool)
        pool.pause(pool.site)
        pool.allow(0.05)
        pool.resume(pool.site)
        self.expect_service(pool)
        self.stop_and_judge(pool)

    def expect_refusal(self, pool: Pool, advice: str) -> None:
        pool.site.may_exit = True
        pool.start(pool.site)
        pool.expect("it ends", lambda: not pool.site.is_running)
        self.assertIn(advice, pool.site.log())

    def test_du_that_would_need_the_master_key_is_refused(self) -> None:
        self.expect_refusal(self.configured(settings={"pool.dus": "false"}), "Set pool.dus: true")

    def test_du_that_can_write_the_store_is_refused(self) -> None:
        pool = self.configured()
        assert pool.etcd
        pool.etcd.write_settings(pool.site.folder, "root")
        self.expect_refusal(pool, "a user that may only read")
        self.assertEqual(pool.etcd.text(""), "")

    def test_du_that_can_write_the_store_is_refused_though_it_was_away(self) -> None:
        pool = self.configured()
        assert pool.etcd
        pool.etcd.write_settings(pool.site.folder, "root")
        pool.site.may_exit = True
        heal = pool.cut_from_etcd(pool.site)
        pool.start(*pool.servers, pool.site)
        pool.until("it misses the store", lambda: "cannot use etcd" in pool.site.log())
        heal()
        pool.until(
            "it serves or ends",
            lambda: not pool.site.is_running or any(line.rest[:1] == ["ok"] for line in lines_of(pool.site)),
        )
        self.assertFalse(pool.site.is_running, "it serves")
        self.assertIn("a user that may only read", pool.site.log())

    def test_du_that_may_only_read_the_store_serves_though_it_was_away(self) -> None:
        pool = self.configured()
        heal = pool.cut_from_etcd(pool.site)
        pool.start(*pool.servers, pool.site)
        pool.until("it misses the store", lambda: "cannot use etcd" in pool.site.log())
        heal()
        self.expect_service(pool)

    @open_bug("H1422")
    def test_du_in_a_crash_loop_does_not_write_to_the_store_at_each_start(self) -> None:
        pool = self.start(self.configured())
        assert pool.etcd
        starts, before = 4, pool.etcd.revision()
        for _ in range(starts):
            pool.kill(pool.site)
            pool.start(pool.site)
            pool.until("it has its turn", lambda: pool.upper.metric("sites_held"))
        self.assertLess(pool.etcd.revision() - before, starts)

    def test_du_that_can_write_a_shared_folder_is_refused(self) -> None:
        pool = self.configured()
        (pool.site.folder / "etcd.yaml").unlink()
        self.expect_refusal(pool, "Keep the map in etcd")

    def test_du_whose_ledger_is_gone_is_told_how_to_go_on(self) -> None:
        pool = self.start(self.configured())
        self.stop_and_judge(pool)
        shutil.rmtree(pool.site.folder / "upper-0.ledger")
        pool.site.may_exit = True
        pool.start(pool.site)
        pool.expect("it ends", lambda: not pool.site.is_running)
        self.assertEqual(pool.site.reap(), 1)
        self.assertRegex(pool.site.log(), "small_du: upper-0: .*ranpool pool adopt")
        pool.adopt(empty=True)
        pool.start(pool.site)
        self.expect_service(pool)
        self.stop_and_judge(pool)
