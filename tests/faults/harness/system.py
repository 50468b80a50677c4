"""Programs, commands and time."""

import os
import re
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

REPOSITORY = Path(__file__).resolve().parents[3]
BUILD = Path(os.environ.get("FAULTS_BUILD", REPOSITORY / "build")).resolve()
PROGRAM = Path(os.environ.get("FAULTS_PROGRAM", BUILD / "ranpool")).resolve()
ENDS = Path(os.environ.get("FAULTS_ENDS", BUILD / "tests/faults")).resolve()
PRELOAD = BUILD / "tests/faults/libfaults_host.so"
# In memory, and seen only by this test.
ROOT = Path("/run/faults")
TIME_SCALE = int(os.environ.get("FAULTS_TIME_SCALE", 10))

Word = str | int | float | Path


class HarnessError(Exception):
    """The test could not get as far as its promise."""


class Ran(NamedTuple):
    status: int
    output: str


def now() -> float:
    """Air seconds on the clock of the records, which no test steps."""
    return time.monotonic() / TIME_SCALE


def run(*command: Word, check: bool = True, input: str = "", umask: int = -1) -> Ran:
    words = [str(word) for word in command]
    done = subprocess.run(
        words, input=input, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace", umask=umask
    )
    if check and done.returncode != 0:
        raise HarnessError(f"{' '.join(words)}: exit {done.returncode}: {done.stdout}")
    return Ran(done.returncode, done.stdout)


def ranpool(*words: Word, check: bool = True) -> Ran:
    return run(PROGRAM, *words, check=check)


def edit(path: Path, pattern: str, replacement: str) -> str:
    """Changes a file of settings, line by line. Returns what it had."""
    before = path.read_text()
    after, count = re.subn(pattern, replacement, before, flags=re.MULTILINE)
    if not count:
        raise HarnessError(f"{path} has no {pattern}")
    path.write_text(after)
    return before


def spawn(command: list[Word], log: Path, env: dict[str, str]) -> subprocess.Popen[bytes]:
    """It dies with the test, however that ends."""
    with log.open("ab") as output:
        return subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", *map(str, command)],
            stdin=subprocess.PIPE,
            stdout=output,
            stderr=output,
            env=os.environ | env,
            bufsize=0,
        )
