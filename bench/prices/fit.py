#!/usr/bin/env python3
"""Fits the prices of admission, the simulator and `ranpool size`, and writes them to src/base/prices.cpp.

    bench/prices/fit.py ../ranpool-0.7.1/build build

The first folder is a build of release 0.7.1, and the second is of this checkout. Both need `ranpool` and
`bench_duel`. They play a workload for each price at once on one CPU, so the host's speed drops out. The
prices are then moved, and `ranpool` is built again, until the two simulators differ as the real servers did.
It takes a few minutes, and the machine need not be idle.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "bench/duel"))
from duel import duel  # noqa: E402

PRICES = ROOT / "src/base/prices.cpp"
SCENARIO = str(ROOT / "scenarios/busy-hour.yaml")
# With no admission, since work that a slow host refused would not be timed.
POOL = (
    "duration_s=0.5 sites=2 pool.servers=2 pool.uppers=1 pool.cores_per_server=1 "
    "pool.policy=fifo traffic.site_skew=0 traffic.uplink_load=0 traffic.downlink_load=0"
)
WIDE = "traffic.uplink_load=0.05 traffic.small_share=0"
WORKLOADS = {
    "idle": "traffic.uplink_load=0.001 traffic.small_share=1",
    "narrow": "traffic.uplink_load=0.02 traffic.small_share=1",
    "one antenna": f"{WIDE} carrier.antennas=1",
    "four antennas": WIDE,
    "two layers": "traffic.uplink_load=0.025 traffic.small_share=0 carrier.ul_layers=2",
    "equalised": f"{WIDE} radio.combining=radio",
    "downlink": "traffic.downlink_load=0.3",
}
# The workload that shows each price, and whether in its jobs or in the rest.
SHOWN_BY = {
    "narrow_block": ("narrow", "jobs"),
    "flat": ("one antenna", "jobs"),
    "tracked": ("four antennas", "jobs"),
    "layers": ("two layers", "jobs"),
    "equalised": ("equalised", "jobs"),
    "encoding": ("downlink", "jobs"),
    "round": ("idle", "rest"),
    "block": ("narrow", "rest"),
    "simulated_block": ("narrow", "rest"),
    "samples": ("four antennas", "rest"),
    "downlink": ("downlink", "rest"),
}
# A carrier-slot may take this long, or four carriers nearly fill the core.
MOST_US = 100
MOST_STEPS = 12
TOLERANCE = 0.02
# A duel has no driver and one core, so it overstates a large saving.
LEAST_PRICE = 0.5


class Cost(NamedTuple):
    jobs: float
    rest: float


Costs = dict[str, Cost]
Prices = dict[str, float]


def settings_of(workload: str) -> list[str]:
    return f"{POOL} {WORKLOADS[workload]}".split()


def measure(builds: list[Path], workload: str, cpu: int, passes: int) -> list[Cost]:
    programs = [str(build / "bench/duel/bench_duel") for build in builds]
    costs = []
    for arm in zip(*duel(programs, cpu, SCENARIO, settings_of(workload), passes), strict=True):
        if max(one["us"] for one in arm) > MOST_US:
            sys.exit(
                f"fit.py: a core of this host is too slow for the workload '{workload}', so it drops work"
            )
        costs.append(
            Cost(
                statistics.fmean(one["us"] - one["us_outside_jobs"] for one in arm),
                statistics.fmean(one["us_outside_jobs"] for one in arm),
            )
        )
    return costs


def simulate(build: Path, workload: str) -> Cost:
    sets = [word for one in (*settings_of(workload), "simulation.phy=modelled") for word in ("--set", one)]
    with tempfile.TemporaryDirectory() as folder:
        run = Path(folder, "run")
        subprocess.run(
            [build / "ranpool", "simulate", SCENARIO, "--out", run, *sets],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        counters = json.loads((run / "report.json").read_text())["counters"]
    return Cost(counters["busy_ns"] - counters["overhead_ns"], counters["overhead_ns"])


def ratios(old: Costs, new: Costs) -> Prices:
    def added(costs: Costs, workload: str, part: str) -> float:
        idle = 0 if workload == "idle" else getattr(costs["idle"], part)
        return float(getattr(costs[workload], part) - idle)

    return {name: added(new, *shown) / added(old, *shown) for name, shown in SHOWN_BY.items()}


def write(prices: Prices) -> None:
    text = PRICES.read_text()
    for name, price in prices.items():
        text = re.sub(rf"\.{name} = [0-9.]+", f".{name} = {price:.2f}", text)
    PRICES.write_text(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("yardstick", type=Path)
    parser.add_argument("build", type=Path)
    parser.add_argument("--passes", type=int, default=7)
    given = parser.parse_args()
    builds = [given.yardstick, given.build]
    cpus = sorted(os.sched_getaffinity(0))[-len(WORKLOADS) :]

    with ThreadPoolExecutor(len(cpus)) as pool:

        def on_own_cpu(index: int) -> Costs:
            return {
                f"{arm}:{workload}": cost
                for workload in list(WORKLOADS)[index :: len(cpus)]
                for arm, cost in enumerate(measure(builds, workload, cpus[index], given.passes))
            }

        def simulate_all(build: Path) -> Costs:
            return dict(zip(WORKLOADS, pool.map(lambda one: simulate(build, one), WORKLOADS), strict=True))

        timed = {key: cost for part in pool.map(on_own_cpu, range(len(cpus))) for key, cost in part.items()}
        old, new = ({workload: timed[f"{arm}:{workload}"] for workload in WORKLOADS} for arm in (0, 1))
        for workload in WORKLOADS:
            print(
                f"{workload}: jobs {old[workload].jobs:.2f} to {new[workload].jobs:.2f} us a carrier-slot,"
                f" the rest {old[workload].rest:.2f} to {new[workload].rest:.2f}"
            )
        measured = ratios(old, new)
        yardstick = simulate_all(given.yardstick)
        wanted = measured
        for _ in range(MOST_STEPS):
            prices = {name: max(round(price, 2), LEAST_PRICE) for name, price in wanted.items()}
            write(prices)
            subprocess.run(
                ["cmake", "--build", given.build, "--target", "ranpool"],
                check=True,
                stdout=subprocess.DEVNULL,
            )
            simulated = ratios(yardstick, simulate_all(given.build))
            wanted = {
                name: max(price * measured[name] / simulated[name], LEAST_PRICE)
                for name, price in prices.items()
            }
            wanted["block"] = prices["block"]  # only admission has it, so it stays as it was measured
            if all(abs(wanted[name] / prices[name] - 1) < TOLERANCE for name in prices):
                break
    for name, price in prices.items():
        print(
            f"{name}: {price:.2f}, for a ratio of {simulated[name]:.2f} against {measured[name]:.2f} measured"
        )


if __name__ == "__main__":
    main()
