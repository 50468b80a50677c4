"""What a fault test derives from, and its marks."""

import os
import shutil
import unittest
from collections.abc import Callable
from typing import TypeVar

from .pool import Pool
from .system import ROOT, run

# A bug that shows as a wait for ever need not hold up CI for long.
OPEN_BUG_PATIENCE_S = 8
LOG_LINES = 25
MARKS: dict[str, tuple[str, ...]] = {}
STRETCHES: dict[str, int] = {}


class FaultTest(unittest.TestCase):
    """A test runs in an empty folder in memory, and can have one pool."""

    @property
    def open_bugs(self) -> tuple[str, ...]:
        return () if os.environ.get("FAULTS_STRICT") else MARKS.get(self._testMethodName, ())

    @property
    def time_scale(self) -> int | None:
        return STRETCHES.get(self._testMethodName)

    def setUp(self) -> None:
        if "FAULTS_INSIDE" not in os.environ:
            raise RuntimeError("fault tests are played by play.py, which gives them namespaces of their own")
        run("mount", "-t", "tmpfs", "none", "/run")
        # Sites keep their ages here by inode and epoch, which an earlier test may have had too.
        run("mount", "-t", "tmpfs", "none", "/dev/shm")
        os.umask(0o022)
        ROOT.mkdir()
        os.chdir(ROOT)
        self.addCleanup(self._show_logs)

    def use(self, pool: Pool) -> Pool:
        """Ends its processes with the test."""
        self.addCleanup(pool.close)
        if self.open_bugs:
            pool.promise_patience_s = OPEN_BUG_PATIENCE_S
        return pool

    def serving(self, pool: Pool) -> Pool:
        """Also starts it, and waits until each server answers and each site has had some ACKs."""
        self.use(pool).start()
        pool.until("the servers answer", lambda: all(s.metrics() for s in pool.servers if s.is_running))
        pool.serve()
        return pool

    def _show_logs(self) -> None:
        for log in sorted(ROOT.glob("*.log")):
            lines = log.read_text(errors="replace").splitlines()
            print(f"--- {log.stem}", *lines[-LOG_LINES:], sep="\n")
        if keep := os.environ.get("FAULTS_KEEP"):
            os.makedirs(keep, exist_ok=True)
            for file in [*ROOT.glob("*.log"), *ROOT.glob("*.record")]:
                shutil.copy(file, keep)


Test = TypeVar("Test", bound=FaultTest)


def open_bug(*bugs: str) -> Callable[[Callable[[Test], None]], Callable[[Test], None]]:
    """The test is expected to fail until these bugs are mended, and play.py fails it if it never does."""

    def mark(method: Callable[[Test], None]) -> Callable[[Test], None]:
        MARKS[method.__name__] = bugs
        return method

    return mark


def stretched(time_scale: int) -> Callable[[Callable[[Test], None]], Callable[[Test], None]]:
    """For a test that counts what is on time. At the usual stretch, a wait of 2 ms for a CPU is a silence."""

    def mark(method: Callable[[Test], None]) -> Callable[[Test], None]:
        STRETCHES[method.__name__] = time_scale
        return method

    return mark
