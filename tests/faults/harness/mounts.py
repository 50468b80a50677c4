"""One folder that several hosts mount, each for itself, as they would from a file server."""

import os
import shutil
import signal
import time
import unittest
from pathlib import Path

from .system import ROOT, run, spawn

NO_CACHES = "attr_timeout=0,entry_timeout=0,negative_timeout=0"


class Mount:
    """No lock that is taken through it holds for any other mount."""

    def __init__(self, folder: Path, host: str) -> None:
        if not shutil.which("bindfs"):
            raise unittest.SkipTest("bindfs is not installed")
        self.point, log = ROOT / f"mount-of-{host}", ROOT / f"mount-of-{host}.out"
        self.point.mkdir()
        self._process = spawn(["bindfs", "-f", "-o", NO_CACHES, folder, self.point], log, {})
        while not os.path.ismount(self.point):
            if self._process.poll() is not None:
                raise unittest.SkipTest(f"FUSE is not allowed: {log.read_text()}")
            time.sleep(0.02)

    def hang(self, hangs: bool = True) -> None:
        self._process.send_signal(signal.SIGSTOP if hangs else signal.SIGCONT)

    def close(self) -> None:
        self._process.kill()
        self._process.communicate()
        run("umount", "-l", self.point, check=False)
