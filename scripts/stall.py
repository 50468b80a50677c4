#!/usr/bin/env python3
"""Usage: stall.py one|all SECONDS COMMAND...

Runs a test as a busy host would. About every two seconds it stops one of the test's processes, or all of
them, for so long. A test that then fails depends on its host. It may wake a node that the test itself pauses
at that moment, so read a failure's log.
"""

import os
import random
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path


def family(process: int) -> list[int]:
    """It and its descendants."""
    found = [process]
    with suppress(OSError):  # it has just ended
        for file in Path(f"/proc/{process}/task").glob("*/children"):
            found += [one for child in file.read_text().split() for one in family(int(child))]
    return found


def runs(process: int) -> bool:
    with suppress(OSError):
        return Path(f"/proc/{process}/stat").read_text().rpartition(") ")[2][0] not in "TZ"
    return False


def send(processes: list[int], number: signal.Signals) -> None:
    for process in processes:
        with suppress(ProcessLookupError):
            os.kill(process, number)


def main(stops_all: bool, seconds: float, command: list[str]) -> int:
    with subprocess.Popen(command) as test:
        while True:
            with suppress(subprocess.TimeoutExpired):
                return test.wait(random.uniform(1, 3))
            running = [process for process in family(test.pid) if runs(process)]
            stalled = running if stops_all else random.sample(running, min(len(running), 1))
            send(stalled, signal.SIGSTOP)
            try:
                time.sleep(seconds)
            finally:
                send(stalled, signal.SIGCONT)


if __name__ == "__main__":
    if len(sys.argv) < 4 or sys.argv[1] not in ("one", "all"):
        sys.exit(__doc__)
    sys.exit(main(sys.argv[1] == "all", float(sys.argv[2]), sys.argv[3:]))
