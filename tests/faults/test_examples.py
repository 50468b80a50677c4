"""The examples of docs/library.md copy a file byte for byte."""

import random
import shutil
from pathlib import Path

from harness import FaultTest, Pool, run
from harness.system import BUILD, ROOT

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

    def test_receiver_is_started_twice_on_one_log(self) -> None:
        pool = self.use(Pool(etcd=True, start_in_s=2))
        old = pool.upper
        sent, copy = ROOT / "sent", ROOT / "copy"
        sent.write_bytes(random.Random(2).randbytes(400_000))
        for node in pool.site, old:
            shutil.copytree(node.keys, node.folder / "node-keys", dirs_exist_ok=True)
            node.may_exit = True
        run(EXAMPLES / "record_iq", pool.folder, sent, ROOT / "sent.iq")
        pool.site.other_command = [EXAMPLES / "play_iq", pool.site.folder, ROOT / "sent.iq"]
        old.other_command = [EXAMPLES / "receive_file", old.folder, copy]
        pool.start()
        pool.until("the file begins", lambda: copy.stat().st_size)
        pool.unplug(old)
        new = pool.replace(old)
        shutil.copytree(new.keys, new.folder / "node-keys", dirs_exist_ok=True)
        new.other_command = [EXAMPLES / "receive_file", new.folder, copy]
        pool.start(new)
        pool.expect("the first one stops", lambda: old.status == 4)
        pool.expect("the copy is whole", lambda: copy.read_bytes() == sent.read_bytes())
