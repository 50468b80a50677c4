"""A run call leaves the program's process as it found it, and throws what its decoder threw (P52, P63)."""

import re
import signal
from pathlib import Path

from harness import FaultTest, Pool


class LibraryProcess(FaultTest):
    def test_run_call_leaves_sigpipe_alone(self) -> None:
        pool = self.serving(Pool())
        for node in pool.site, pool.upper:
            assert node.process
            status = Path(f"/proc/{node.process.pid}/status").read_text()
            ignored = int(re.findall(r"SigIgn:\s+(\w+)", status)[0], 16)
            self.assertFalse(ignored >> (signal.SIGPIPE - 1) & 1, f"{node} ignores SIGPIPE")

    def test_first_calls_come_on_the_callers_thread(self) -> None:
        pool = self.serving(Pool())
        self.assertEqual([node.count("other_thread") for node in (pool.site, pool.upper)], [0, 0])

    def test_decoders_exception_comes_out_of_the_run_call(self) -> None:
        pool = self.use(Pool(servers=2, settings={"pool.cores_per_server": 2}))
        for server in pool.servers:
            server.use_own_decoder()
            server.may_exit = True
        pool.start()
        pool.serve(200)
        owner = max(pool.servers, key=lambda server: server.metric("code_blocks_decoded_total"))
        owner.break_decoder(throws=True)
        pool.expect("the call ends", lambda: owner.status is not None)
        self.assertIn("threw: the accelerator is gone", owner.log())
