"""`gather` and `check` judge a pool that was started by hand by what happened to it (P103, P110, P116)."""

import re
import time
from pathlib import Path

from harness import TIME_SCALE, FaultTest, HarnessError, Pool, edit, ranpool
from harness.keys import copy_to, keys
from harness.node import Node
from harness.system import Word
from harness.tools import BROKEN, REFUSED, Json, read_json


def air_time(pool: Pool) -> float:
    return (time.time() - pool.epoch_s) / TIME_SCALE


def serve(pool: Pool) -> None:
    pool.until("the site answers", pool.site.metrics)
    acked = pool.site.metric("acked_total")
    pool.until("50 ACKs", lambda: pool.site.metric("acked_total") >= acked + 50)


def hand_out(pool: Pool, *nodes: Node) -> None:
    """By their metrics, since `keys status` would run outside their one host."""
    copy_to(*nodes)
    pool.until("they have the keys", lambda: all(node.metric("key_version") == 1 for node in nodes))


def verdict(pool: Pool, *options: Word) -> tuple[int, Json]:
    for nodes in pool.sites, pool.running():
        pool.stop(*nodes)
    ranpool("gather", pool.folder, "--out", "run", *options)
    ran = ranpool("check", "run", check=False)
    print(ran.output)
    return ran.status, read_json("run/report.json") if ran.status != REFUSED else {}


class GatheredVerdicts(FaultTest):
    def start(self, events: str = "[]") -> Pool:
        load: dict[str, Word] = {"traffic.uplink_load": 0.1, "traffic.small_share": 1, "events": events}
        pool = self.use(Pool(one_host=True, rig=("site", "upper"), settings=load))
        pool.start()
        serve(pool)
        return pool

    def test_partition_that_nobody_played_excuses_nothing(self) -> None:
        try:
            pool = self.start("[{at_s: 0, do: partition, nodes: [server-0]}]")
        except HarnessError as refusal:
            if "exit 2" not in str(refusal):
                raise
            self.assertIn("switch", str(refusal).partition("exit 2")[2])
            return
        pool.pause(*pool.servers)
        pool.until(
            "100 attempts get no answer", lambda: pool.site.metric("refused_for_no_answer_total") > 100
        )
        pool.resume(*pool.servers)
        serve(pool)
        status, report = verdict(pool)
        self.assertEqual((status, report["lateness_excused"]), (BROKEN, False))

    def test_revoked_site_is_cut_off_until_it_has_its_new_key(self) -> None:
        load: dict[str, Word] = {"traffic.uplink_load": 0.1, "traffic.small_share": 1}
        pool = self.use(Pool(one_host=True, rig=("site", "upper"), settings=load))
        for node in pool.nodes:
            node.keys = node.host.disk / f"keys-{node.name}"
            node.keys.mkdir()
        copy_to(*pool.nodes)
        pool.start()
        serve(pool)
        times = [air_time(pool)]
        keys(pool, "revoke", "site-0")
        pool.until("the store has told them", lambda: all(n.metric("key_file_refused") for n in pool.servers))
        times.append(air_time(pool))
        missed = pool.site.metric("refused_for_no_answer_total")
        pool.until(
            "20 attempts get no answer", lambda: pool.site.metric("refused_for_no_answer_total") > missed + 20
        )
        times.append(air_time(pool))
        hand_out(pool, *pool.nodes)
        times.append(air_time(pool))
        serve(pool)
        self.assertNotEqual(verdict(pool)[0], REFUSED)
        # A busy host makes other slots late, so the excuse is judged here, and not the verdict.
        cuts = [line for line in Path("run/scenario.yaml").read_text().splitlines() if "partition" in line]
        self.assertEqual(len(cuts), len(pool.servers))
        for cut in cuts:
            start, length = (float(re.findall(rf"{key}: ([\d.e-]+)", cut)[0]) for key in ("at_s", "for_s"))
            self.assertTrue(
                times[0] <= start <= times[1] and times[2] <= start + length <= times[3], (cut, times)
            )

    def test_short_life_raises_no_alarm(self) -> None:
        pool = self.start()
        # With the third down too, the short life holds every block.
        pool.kill(pool.servers[1], pool.servers[2])
        # Longer than a copy on a dead server is counted.
        pool.allow(0.06)
        pool.start(pool.servers[1])
        serve(pool)
        pool.kill(pool.servers[1])
        pool.start()
        serve(pool)
        _, report = verdict(pool)
        self.assertTrue(report["promises"]["two_copies"])

    def test_pause_that_gather_is_told_of_is_blamed(self) -> None:
        pool = self.start()
        events: list[Word] = []
        for _ in range(4):
            start = air_time(pool)
            pool.pause(pool.site)
            pool.allow(0.01)
            pool.resume(pool.site)
            length = air_time(pool) - start
            events += ["--event", f"{{at_s: {start}, do: pause, node: site-0, for_s: {length}}}"]
            serve(pool)
        verdict(pool, *events)
        # A busy host makes other slots late, so the exit status cannot tell.
        self.assertEqual(len(read_json("run/run.json")["faults"]), 4, "only these excuse a slot")

    def test_site_that_was_rolled_back_is_no_breach(self) -> None:
        pool = self.use(Pool(rig=("site", "upper"), settings={"traffic.uplink_load": 0.1}))
        pool.start()
        serve(pool)
        pool.pause(pool.site)
        old = {path: path.read_bytes() for path in pool.site.host.memory.iterdir()}
        pool.resume(pool.site)
        # Its history lacks the blocks that follow.
        pool.site.host.fail_disk("history", writes=True)
        serve(pool)
        pool.kill(pool.site)
        pool.site.host.fail_disk()
        for path, content in old.items():
            path.write_bytes(content)
        pool.start()
        serve(pool)
        for nodes in pool.sites, pool.running():
            pool.stop(*nodes)
        ranpool("gather", *pool.folders(), "--out", "run")
        ran = ranpool("check", "run", check=False)
        promises = read_json("run/report.json")["promises"]
        self.assertLessEqual({name for name, held in promises.items() if not held}, {"on_time"}, ran.output)

    def test_pool_that_stops_before_an_event_can_be_checked(self) -> None:
        pool = self.start("[{at_s: 60, do: surge, uplink_load: 0.05, for_s: 0.01}]")
        status, _ = verdict(pool)
        self.assertIn(status, (0, BROKEN))

    def test_moved_node_needs_the_folder_of_its_first_host(self) -> None:
        pool = self.use(Pool(rig=("site", "upper"), settings={"traffic.uplink_load": 0.1}))
        pool.start()
        serve(pool)
        old = pool.servers[0]
        pool.stop(old)
        pool.unplug(old)
        pool.start(pool.replace(old))
        pool.until("it answers", pool.servers[0].metrics)
        pool.until("it holds blocks", lambda: pool.servers[0].metric("code_blocks_decoded_total"))
        for nodes in pool.sites, pool.running():
            pool.stop(*nodes)
        folders = [node.folder for node in pool.nodes if node is not old]
        ran = ranpool("gather", *folders, "--out", "part", check=False)
        self.assertEqual(ran.status, REFUSED, ran.output)
        self.assertIn("server-0 was heard", ran.output)
        ranpool("gather", *folders, old.folder, "--out", "run")
        ranpool("check", "run", check=False)
        self.assertTrue(read_json("run/report.json")["promises"]["two_copies"])

    def assert_safe_after_a_start_with(self, users: int) -> None:
        load: dict[str, Word] = {"traffic.uplink_load": 0.1, "traffic.downlink_load": 0.1}
        pool = self.use(Pool(rig=("site", "upper"), settings=load))
        pool.start()
        serve(pool)
        upper = pool.upper
        pool.stop(upper)
        # It refuses another size while it finds its ledgers, so it starts as a new pool's would.
        assert pool.etcd
        ledgers = {file: file.read_bytes() for file in (upper.spool / upper.name).iterdir()}
        store = pool.etcd.snapshot()
        pool.etcd.restore(None)
        for file in ledgers:
            file.unlink()
        files = [upper.folder / name for name in ("scenario.yaml", "pool.yaml")]
        before = {file: edit(file, "^  users: 4$", f"  users: {users}") for file in files}
        pool.start(upper)
        pool.until("it runs", upper.metrics)
        pool.command("init", "--wait", int(pool.patience_s))
        pool.allow(0.02)
        pool.stop(upper)
        for file, text in before.items():
            file.write_text(text)
        for file, content in ledgers.items():
            file.write_bytes(content)
        pool.etcd.restore(store)
        pool.start(upper)
        pool.until("it runs", upper.metrics)
        serve(pool)
        for nodes in pool.sites, pool.running():
            pool.stop(*nodes)
        self.assertTrue(upper.history("deliver"), "the history cannot be read")
        ranpool("gather", *pool.folders(), "--out", "run")
        ran = ranpool("check", "run", check=False)
        self.assertIn(ran.status, (0, BROKEN), ran.output)
        promises = read_json("run/report.json")["promises"]
        self.assertLessEqual({name for name, held in promises.items() if not held}, {"on_time"}, ran.output)

    def test_run_is_checked_after_a_start_with_too_many_users(self) -> None:
        self.assert_safe_after_a_start_with(40)

    def test_run_is_checked_after_a_start_with_too_few_users(self) -> None:
        self.assert_safe_after_a_start_with(2)

    def fail_the_upper_nodes_history(self) -> Pool:
        load: dict[str, Word] = {"traffic.uplink_load": 0.1, "traffic.small_share": 1}
        pool = self.use(Pool(rig=("site", "upper"), settings=load))
        pool.start()
        serve(pool)
        pool.allow(0.1)
        pool.upper.host.fail_disk("history", writes=True)
        pool.allow(0.3)
        pool.until("records are dropped", lambda: pool.upper.metric("history_dropped_bytes_total"))
        return pool

    def assert_gather_refuses(self, pool: Pool, cause: str) -> None:
        for nodes in pool.sites, pool.running():
            pool.stop(*nodes)
        gathered = ranpool("gather", *(node.folder for node in pool.nodes), "--out", "run", check=False)
        self.assertEqual(gathered.status, REFUSED, gathered.output)
        self.assertIn(cause, gathered.output)

    def test_history_fails_before_a_normal_stop(self) -> None:
        self.assert_gather_refuses(self.fail_the_upper_nodes_history(), "upper-0 ran until its stop")

    def test_history_fails_before_a_restart(self) -> None:
        pool = self.fail_the_upper_nodes_history()
        pool.stop(pool.upper)
        pool.upper.host.fail_disk()
        pool.start(pool.upper)
        pool.until("it runs", pool.upper.metrics)
        serve(pool)
        self.assert_gather_refuses(pool, "never written")
