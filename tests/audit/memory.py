"""Samples the resident memory of a run's servers from /proc, and judges whether it stays flat."""

import csv
import os
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

LIMIT_MB = 1000
# A server's pages become resident as it first touches them, so only a long life can show a trend.
LONG_LIFE_S = 120
MOST_GROWTH = 0.1


class Sample(NamedTuple):
    t_s: float
    node: str
    pid: int
    resident_mb: float
    peak_mb: float  # the kernel's own high-water mark, which misses nothing between samples


def servers_of(launcher: int, t_s: float) -> Iterator[Sample]:
    for pid in Path(f"/proc/{launcher}/task/{launcher}/children").read_text().split():
        try:
            _, kind, _, index, *_ = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if kind != "server":
                continue
            status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
            resident, peak = (int(status[key].split()[0]) * 1024 / 1e6 for key in ("VmRSS", "VmHWM"))
        except (OSError, KeyError, ValueError):  # It ended, or has not yet begun, while we looked.
            continue
        yield Sample(round(t_s, 1), f"server-{index}", int(pid), round(resident, 1), round(peak, 1))


def watch(launcher: subprocess.Popen[bytes], every_s: float = 1) -> list[Sample]:
    """Works on the launcher's core: on any other it would stall a polling node, and make slots late."""
    own_cores = os.sched_getaffinity(0)
    start = time.monotonic()
    samples: list[Sample] = []
    while launcher.poll() is None:
        with suppress(FileNotFoundError, ProcessLookupError):  # It is just ending.
            os.sched_setaffinity(0, os.sched_getaffinity(launcher.pid))
            samples += servers_of(launcher.pid, time.monotonic() - start)
        # A short run could be over before a second look.
        time.sleep(every_s if time.monotonic() - start > 2 * every_s else every_s / 10)
    os.sched_setaffinity(0, own_cores)
    return samples


def save(samples: list[Sample], path: Path) -> None:
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([Sample._fields, *samples])


def judge(samples: list[Sample]) -> tuple[list[str], list[str]]:
    """Returns figures, and problems. Flat: a long life's last quarter is within 10% of its second."""
    lives: dict[tuple[str, int], list[Sample]] = defaultdict(list)
    for sample in samples:
        lives[sample.node, sample.pid].append(sample)
    figures, problems = [], []
    for node in sorted({node for node, _ in lives}):
        own = [life for (name, _), life in lives.items() if name == node]
        peak = max(life[-1].peak_mb for life in own)
        figures.append(f"{node}: peak {peak:.0f} MB; lives sampled: {len(own)}")
        if peak >= LIMIT_MB:
            problems.append(f"{node} reached {peak:.0f} MB")
        for life in own:
            span = life[-1].t_s - life[0].t_s
            if span < LONG_LIFE_S:
                continue
            count = len(life)
            tops = [max(s.resident_mb for s in life[i * count // 4 : (i + 1) * count // 4]) for i in range(4)]
            figures.append(
                f"  a life of {span:.0f} s, by quarter: {', '.join(f'{top:.0f}' for top in tops)} MB"
            )
            if tops[3] > tops[1] * (1 + MOST_GROWTH):
                problems.append(f"{node} grew from {tops[1]:.0f} to {tops[3]:.0f} MB")
    return figures, problems
