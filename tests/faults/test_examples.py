"""The examples of docs/library.md copy a file byte for byte."""

import random
import shutil
from pathlib import Path

from harness import FaultTest, Pool, run
from harness.system import BUILD

EXAMPLES = BUILD / "examples"


class Examples(FaultTest):
    def test_receiver_is_away_for_longer_than_the_recording_lasts(self) -> None:
        pool = self.use(Pool(one_host=True, start_in_s=2))
        shutil.copytree(pool.site.keys, pool.folder / "node-keys", dirs_exist_ok=True)
        sent, copy = Path("sent"), Path("copy")
        sent.write_bytes(random.Random(1).randbytes(200_000))
        run(EXAMPLES / "record_iq", pool.folder, sent, "sent.iq")
        pool.site.other_command = [EXAMPLES / "play_iq", pool.folder, "sent.iq"]
        pool.site.may_exit = True
        pool.upper.other_command = [EXAMPLES / "receive_file", pool.folder, copy]
        pool.start()
        pool.until("the file begins", lambda: copy.stat().st_size)
        pool.kill(pool.upper)
        pool.allow(0.6, lambda: not pool.site.is_running)
        pool.start(pool.upper)
        pool.expect("play_iq ends", lambda: not pool.site.is_running)
        self.assertEqual(pool.site.status, 0)
        pool.expect("the copy is whole", lambda: copy.read_bytes() == sent.read_bytes())

    def test_receivers_checkpoint_has_nothing_of_one_that_a_crash_left(self) -> None:
        pool = self.use(Pool(one_host=True))
        shutil.copytree(pool.site.keys, pool.folder / "node-keys", dirs_exist_ok=True)
        left, same_file = Path("copy.checkpoint.new"), Path("first")
        left.write_bytes(b"left over" * 100)
        # The next checkpoint soon takes its name.
        same_file.hardlink_to(left)
        pool.upper.other_command = [EXAMPLES / "receive_file", pool.folder, Path("copy")]
        pool.start(pool.upper)
        pool.until("it runs", pool.upper.metrics)
        self.assertNotIn(b"left over", same_file.read_bytes())
