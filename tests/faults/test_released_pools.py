"""Pools that 0.7.1 left start whole. tests/released/README.md says what each has been through."""

import json
import shutil
import tarfile
import time

from harness import FaultTest, Pool, generation_of
from harness.system import REPOSITORY, ROOT, TIME_SCALE, run

# In the stored records, all that came after the application's restore has this time, and the rest has 0.
AFTER_THE_RESTORE = 1 / 1e9 / TIME_SCALE


def unpack(pool: Pool, name: str) -> None:
    """Puts that pool's files in place of its own."""
    for folder in [*pool.folders(), ROOT / "keys"]:
        shutil.rmtree(folder)
    with tarfile.open(REPOSITORY / "tests/released/0.7.1" / f"{name}.tar.xz") as files:
        files.extractall(ROOT)
    if pool.etcd:
        for key, text in json.loads((ROOT / "etcd.json").read_text()).items():
            pool.etcd.put(key.removeprefix("ranpool/map"), text)
    # A node's memory counts only in the boot that wrote it. So the hosts are in that one, an hour on.
    run("mount", "--bind", ROOT / "boot-id", "/proc/sys/kernel/random/boot_id")
    an_hour_later = int((ROOT / "ended-at").read_text()) + 3600
    uptime_s = an_hour_later - int((ROOT / "booted-at").read_text())
    ahead_s = (an_hour_later - time.time()) / TIME_SCALE
    missed_s = (time.clock_gettime(time.CLOCK_BOOTTIME) - uptime_s) / TIME_SCALE
    for node in pool.nodes:
        node.host.set_clock(ahead_s, missed_s)


def start(pool: Pool) -> None:
    """With no command of the operator's."""
    for node in pool.nodes:
        node.start()


class ReleasedPools(FaultTest):
    def test_pool_that_071_stopped_goes_on_without_a_page(self) -> None:
        pool = self.use(Pool(servers=4, sites=2, uppers=2, etcd=True, init=False))
        for upper in pool.uppers:
            upper.turn(shared=ROOT / "shared")
        unpack(pool, "stopped-pool")
        start(pool)
        pool.expect_service()
        pool.expect("server-3 stays drained", lambda: pool.servers[3].metric("out_of_service"))
        self.assertFalse(pool.judge().unsettled_ends())

    def test_pool_that_crashed_under_071_delivers_its_spools(self) -> None:
        self.play_crashed(lost="memory")

    def test_site_that_crashed_under_071_hands_over_its_third_copies(self) -> None:
        self.play_crashed(lost="spools")

    def test_ledger_that_071_had_filled_flags_just_what_it_forgot(self) -> None:
        pool = self.use(Pool(one_host=True))
        unpack(pool, "full-ledger")
        shutil.copytree(ROOT / "old-spool/server-0", pool.folder / "spool/server-0", dirs_exist_ok=True)
        start(pool)
        pool.expect_service()
        pool.quiet()
        pool.expect(
            "the spools are confirmed", lambda: not any(s.metric("held_blocks") for s in pool.servers)
        )
        # The judge allows a repeat only with its flag.
        forgotten = pool.judge(may_be_late=True).recovered
        self.assertIn(0, {generation_of(call.seq) for call in forgotten})
        pool.stop(pool.upper)
        pool.stop(pool.servers[0])
        shutil.copytree(ROOT / "old-spool/server-0", pool.folder / "spool/server-0", dirs_exist_ok=True)
        pool.start()
        pool.until("it offers its spool", lambda: pool.servers[0].metric("spool_restored_blocks_total"))
        pool.expect("its spool is confirmed", lambda: pool.servers[0].metric("held_blocks") == 0)
        self.assertEqual(pool.judge(may_be_late=True).recovered, forgotten)

    def play_crashed(self, lost: str) -> None:
        pool = self.use(Pool(one_host=True, init=False))
        unpack(pool, "crashed-pool")
        if lost == "spools":
            shutil.rmtree(pool.folder / "spool")
            for name in pool.folder.glob("*.spools"):
                name.unlink()
        else:
            pool.site.host.lose_memory()
        start(pool)
        pool.expect_service()
        ledger = pool.settle()
        self.assertEqual(ledger.breaches(excused_before=AFTER_THE_RESTORE), [])
        self.assertEqual(pool.pages(["ledgers_behind", "missing_blocks", "lost_blocks_total"]), [])
