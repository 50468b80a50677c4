"""The examples of docs/library.md copy a file rightly in other pools too, or say why not (W2303)."""

import random
import shutil
from pathlib import Path

from harness import FaultTest, Pool, run
from harness.system import BUILD

EXAMPLES = BUILD / "examples"
SENT, COPY = Path("sent"), Path("copy")


class ExampleSettings(FaultTest):
    def record(self, key: str, value: str | int) -> Pool:
        pool = self.use(Pool(one_host=True, start_in_s=2, settings={key: value}))
        shutil.copytree(pool.site.keys, pool.folder / "node-keys", dirs_exist_ok=True)
        SENT.write_bytes(random.Random(1).randbytes(30_000))
        run(EXAMPLES / "record_iq", pool.folder, SENT, "sent.iq")
        pool.site.other_command = [EXAMPLES / "play_iq", pool.folder, "sent.iq"]
        pool.site.may_exit = True
        pool.upper.other_command = [EXAMPLES / "receive_file", pool.folder, COPY]
        return pool

    def test_examples_copy_a_file_in_standard_blocks(self) -> None:
        pool = self.record("carrier.block_check", "crc")
        pool.start()
        pool.expect("play_iq ends", lambda: not pool.site.is_running)
        self.assertEqual(pool.site.status, 0)
        pool.expect("the copy is whole", lambda: COPY.read_bytes() == SENT.read_bytes())

    def test_player_refuses_a_carrier_that_has_no_slot_for_a_block(self) -> None:
        pool = self.record("carrier.scs_khz", 15)
        pool.start(pool.site)
        pool.expect("play_iq ends", lambda: not pool.site.is_running)
        self.assertEqual(pool.site.status, 2)
        self.assertIn("no uplink slot", pool.site.log())
