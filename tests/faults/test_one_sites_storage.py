"""Trouble with one site's log in shared storage is named, and stops no other site."""

import fcntl
import os
import shutil
import signal

from harness import FaultTest, Pool, now
from harness.growth import sharing
from harness.system import ROOT


class OneSitesStorage(FaultTest):
    def test_site_whose_sync_hangs_holds_up_no_other(self) -> None:
        pool = self.serving(sharing(Pool(sites=2)))
        other = pool.sites[1]
        pool.upper.host.fail_disk("storage/site-0", sync_s=60)
        pool.until("its blocks pile up", lambda: pool.upper.metric("unsynced_blocks") > 200)
        # It serves again only once its new run is synced.
        pool.power_off(other)
        pool.start()
        pool.expect_service(50, other)

    def test_taken_site_whose_log_fails_is_given_back(self) -> None:
        pool = self.serving(sharing(Pool(sites=2, uppers=2, etcd=True)))
        first, second = pool.uppers
        pool.kill(first)
        pool.until("the second takes the site", lambda: second.metric("sites_held") == 2)
        second.host.fail_disk("storage/site-0", syncs=True)
        pool.expect("it declines", lambda: second.metric("sites_declined") == 1)
        pool.expect_service(200, pool.sites[1])
        pool.start(first)
        pool.expect("the first has the site", lambda: first.metric("sites_held") == 1)
        pool.judge()

    def test_takeover_goes_on_after_a_passing_error(self) -> None:
        pool = self.serving(sharing(Pool(sites=2, uppers=2, etcd=True)))
        first, second = pool.uppers
        second.host.fail_disk("storage/site-0", writes=True)
        pool.kill(first)
        pool.until("it declines", lambda: second.metric("sites_declined") == 1)
        second.host.fail_disk()
        pool.expect("it takes the site", lambda: second.metric("sites_held") == 2)
        pool.expect("the page ends", lambda: not second.metric("sites_declined"))
        pool.judge()

    def test_restored_log_of_one_site_stops_no_other(self) -> None:
        pool = self.serving(sharing(Pool(sites=2, etcd=True)))
        upper, folder = pool.upper, ROOT / "storage/site-0"
        pool.pause(upper)
        shutil.copytree(folder, ROOT / "backup")
        pool.resume(upper)
        for _ in range(2):
            pool.power_off(pool.site)
            pool.start()
            pool.serve(100)
        pool.pause(upper)
        folder.rename(ROOT / "replaced")
        (ROOT / "backup").rename(folder)
        pool.resume(upper)
        pool.expect("it pages", lambda: upper.metric("sites_declined") == 1)
        pool.expect("it names the step", lambda: "pool adopt" in upper.log())
        since = now()
        pool.expect("it delivers", lambda: upper.count("number", since=since) > 100)
        self.assertEqual({record.place for record in upper.records("number", since=since)}, {1})
        pool.stop(upper)
        self.assertEqual(upper.count("loss"), 1)
        pool.start(upper)
        pool.expect("it starts with the other", lambda: upper.count("number", since=upper.started) > 100)
        pool.adopt(upper)
        pool.expect("it serves both", lambda: upper.metric("sites_serving") == 2)

    def kill_an_upper_node_and_lock(self, *suffixes: str) -> tuple[Pool, list[int]]:
        """As MooseFS does for a dead host. A lock ends when its descriptor is closed."""
        pool = self.serving(sharing(Pool(sites=2, uppers=2, etcd=True)))
        assert pool.etcd
        pool.etcd.stop()
        pool.kill(pool.upper)
        log = max((ROOT / "storage/site-0").glob("*.log"), key=lambda path: int(path.stem))
        signal.signal(signal.SIGIO, signal.SIG_IGN)
        locks = [os.open(log.with_suffix(suffix), os.O_RDWR) for suffix in suffixes]
        for lock in locks:
            fcntl.fcntl(lock, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        pool.etcd.start()
        return pool, locks

    def test_takeover_that_waits_for_a_locked_log_says_so(self) -> None:
        pool, (lock, of_twin) = self.kill_an_upper_node_and_lock(".log", ".twin")
        self.addCleanup(os.close, of_twin)
        heir = pool.uppers[1]
        pool.expect("it logs why", lambda: "site-0 waits for the application to read" in heir.log())
        pool.expect("it pages", lambda: heir.metric("sites_declined") == 1)
        os.close(lock)
        pool.expect("it takes the site", lambda: heir.metric("sites_held") == 2)
        pool.expect("the page ends", lambda: not heir.metric("sites_declined"))
        pool.judge()

    def test_takeover_does_not_wait_for_a_locked_log(self) -> None:
        pool, (lock,) = self.kill_an_upper_node_and_lock(".log")
        self.addCleanup(os.close, lock)
        pool.expect("it takes the site", lambda: pool.uppers[1].metric("sites_held") == 2)
        pool.judge()
