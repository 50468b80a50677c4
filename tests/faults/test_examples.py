"""The examples of docs/library.md copy a file byte for byte."""

import random
import shutil
from pathlib import Path

from harness import FaultTest, Pool, run
from harness.system import BUILD

EXAMPLES = BUILD / "examples"
RELEASED = Path(__file__).resolve().parent.parent / "released"
SENT, COPY, LOG = Path("sent"), Path("copy"), Path("copy.records")


class Examples(FaultTest):
    def begin_to_copy(self) -> Pool:
        pool = self.use(Pool(one_host=True, start_in_s=2))
        shutil.copytree(pool.site.keys, pool.folder / "node-keys", dirs_exist_ok=True)
        SENT.write_bytes(random.Random(1).randbytes(200_000))
        run(EXAMPLES / "record_iq", pool.folder, SENT, "sent.iq")
        pool.site.other_command = [EXAMPLES / "play_iq", pool.folder, "sent.iq"]
        pool.site.may_exit = True
        pool.upper.other_command = [EXAMPLES / "receive_file", pool.folder, COPY]
        pool.start()
        pool.until("the file begins", lambda: COPY.stat().st_size)
        return pool

    def expect_whole_copy(self, pool: Pool) -> None:
        pool.expect("play_iq ends", lambda: not pool.site.is_running)
        self.assertEqual(pool.site.status, 0)
        pool.expect("the copy is whole", lambda: COPY.read_bytes() == SENT.read_bytes())

    def test_receiver_is_away_for_longer_than_the_recording_lasts(self) -> None:
        pool = self.begin_to_copy()
        pool.kill(pool.upper)
        pool.allow(0.6, lambda: not pool.site.is_running)
        pool.start(pool.upper)
        self.expect_whole_copy(pool)

    def test_receivers_log_is_taken_away_under_it_and_put_back(self) -> None:
        pool = self.begin_to_copy()
        pool.upper.may_exit = True
        LOG.rename("away")
        pool.expect("it stops", lambda: not pool.upper.is_running)
        self.assertEqual(pool.upper.reap(), 4)
        Path("away").rename(LOG)
        pool.start(pool.upper)
        self.expect_whole_copy(pool)

    def test_receiver_is_not_rolled_back_by_a_start_without_its_log(self) -> None:
        pool = self.begin_to_copy()
        pool.stop(pool.upper)
        before = COPY.read_bytes()
        LOG.rename("unmounted")
        pool.upper.may_exit = True
        pool.start(pool.upper)
        pool.expect("it stops", lambda: not pool.upper.is_running)
        self.assertEqual(pool.upper.reap(), 4)
        self.assertEqual(pool.upper.log().count("starting at byte"), 1)
        self.assertEqual(COPY.read_bytes(), before)
        shutil.rmtree(LOG)
        Path("unmounted").rename(LOG)
        pool.start(pool.upper)
        self.expect_whole_copy(pool)

    def test_receiver_is_not_rolled_back_by_a_log_that_is_a_moment_old(self) -> None:
        self.restore_a_log_that_is_a_moment_old(restarts_servers=False)

    def test_receiver_is_not_rolled_back_though_the_servers_have_restarted(self) -> None:
        self.restore_a_log_that_is_a_moment_old(restarts_servers=True)

    def restore_a_log_that_is_a_moment_old(self, restarts_servers: bool) -> None:
        pool = self.begin_to_copy()
        shutil.copytree(LOG, "backup")
        pool.until("half has come", lambda: COPY.stat().st_size > SENT.stat().st_size // 2)
        pool.kill(pool.upper)
        shutil.rmtree(LOG)
        Path("backup").rename(LOG)
        if restarts_servers:
            pool.kill(*pool.servers)
            pool.start(*pool.servers)
        pool.upper.may_exit = True
        pool.start(pool.upper)
        pool.until(
            "it stops or serves", lambda: not pool.upper.is_running or not pool.upper.metric("awaits_turn")
        )
        self.assertEqual(pool.upper.log().count("starting at byte"), 1)

    def test_receiver_does_not_pad_a_file_that_is_shorter_than_its_log_says(self) -> None:
        pool = self.begin_to_copy()
        pool.stop(pool.upper)
        # Each start makes a checkpoint.
        self.assertFalse(pool.start_adopting())
        pool.stop(pool.upper)
        COPY.write_bytes(b"")
        pool.upper.may_exit = True
        pool.start(pool.upper)
        pool.until("it stops or writes", lambda: not pool.upper.is_running or COPY.stat().st_size)
        self.assertEqual(pool.upper.status, 2)
        self.assertIn("shorter than its records say", pool.upper.log())

    def test_receivers_checkpoint_of_release_060_is_imported_once(self) -> None:
        pool = self.use(Pool(one_host=True))
        shutil.copytree(pool.site.keys, pool.folder / "node-keys", dirs_exist_ok=True)
        saved = (RELEASED / "0.6.0" / "receive_file.checkpoint").read_bytes()
        Path("copy.checkpoint").write_bytes(saved)
        COPY.write_bytes(bytes(int.from_bytes(saved[8:16], "little")))
        receive, convert = (
            [EXAMPLES / name, pool.folder, COPY] for name in ("receive_file", "import_cursors")
        )
        self.assertIn("run import_cursors", run(*receive, check=False).output)
        self.assertIn("of another pool", run(*convert, check=False).output)

        # It has 24 bytes, a cursor for each of the 4 places, and the epoch.
        Path("copy.checkpoint").write_bytes(
            saved[:56] + (pool.epoch_s * 10**9).to_bytes(8, "big") + saved[64:]
        )
        run(*convert)
        self.assertEqual(run(*convert, check=False).status, 2)
        pool.upper.other_command = [*receive]
        pool.start(pool.upper)
        pool.expect("it takes its turn", lambda: not pool.upper.metric("awaits_turn"))
        self.assertIn(f"starting at byte {int.from_bytes(saved[8:16], 'little')}\n", pool.upper.log())
