#!/usr/bin/env python3
"""Compares what a carrier-slot costs one core in several builds of bench_duel.

The builds play at once on one CPU, so the kernel gives them turns of a few milliseconds and they meet the
same host. Traffic comes from memory, so the figures leave out the driver and all that crosses between cores.

    bench/duel/duel.py scenarios/busy-hour.yaml {../old,.}/build/bench/duel/bench_duel --set sites=4

DUEL_VECTORS=avx2 in the environment keeps the builds to that instruction set.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
from contextlib import ExitStack

Pass = dict[str, float]


def play(arms: list[subprocess.Popen[str]]) -> list[Pass]:
    for arm in arms:
        print(file=arm.stdin, flush=True)
    lines = [arm.stdout.readline() for arm in arms if arm.stdout]
    if not all(lines):
        sys.exit("duel.py: a build has stopped")
    return [json.loads(line) for line in lines]


def duel(builds: list[str], cpu: int, scenario: str, settings: list[str], passes: int) -> list[list[Pass]]:
    """Each pass has the figures of each build."""
    with ExitStack() as stack:
        words = [str(cpu), scenario, *settings]
        arms = [
            stack.enter_context(
                subprocess.Popen([build, *words], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            )
            for build in builds
        ]
        play(arms)  # fills the PHY's caches
        rounds = [play(arms) for _ in range(passes)]
    return rounds


def describe(passes: list[Pass], firsts: list[Pass], figure: str) -> str:
    ratios = sorted(one[figure] / first[figure] for one, first in zip(passes, firsts, strict=True))
    cost = statistics.median(one[figure] for one in passes)
    return f"{cost:.2f} us, {statistics.median(ratios):.3f} ({ratios[0]:.3f} to {ratios[-1]:.3f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario")
    parser.add_argument("builds", nargs="+")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--passes", type=int, default=5)
    parser.add_argument("--cpu", type=int, default=max(os.sched_getaffinity(0)))
    given = parser.parse_args()
    rounds = duel(given.builds, given.cpu, given.scenario, given.set, given.passes)
    firsts = [one[0] for one in rounds]
    for index, build in enumerate(given.builds):
        passes = [one[index] for one in rounds]
        missing = max(one["missing"] / one["answers"] for one in passes)
        print(
            f"{build}: {describe(passes, firsts, 'us')};"
            f" outside jobs {describe(passes, firsts, 'us_outside_jobs')};"
            f" at worst {missing:.2%} refused or late"
        )


if __name__ == "__main__":
    main()
