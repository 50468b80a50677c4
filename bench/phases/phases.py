#!/usr/bin/env python3
"""Plays a scenario, and prints where an uplink slot's time goes.

    bench/phases/phases.py build/ranpool run scenarios/busy-hour.yaml --set sites=9

Times are microseconds after the slot's end on the air. A live run is played under `perf`, whose samples of
the servers are folded over the period of the uplink slots. `simulate` gives the phases alone.
"""

import json
import math
import re
import statistics
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SLOT_US = 500
BIN_US = 250
# It shares no factor with the slots' rate, so the samples fall evenly over the period.
SAMPLE_HZ = 997
DEAREST = 45
PHASES = ("sent", "decoded", "copied", "verdict")
# By the innermost function. The first that matches counts. The scheduler and the clock are nearly all idle
# polling, and the report's busy time shows how much of them is not.
WORK = {
    "wait": r"ServerRuntime::work|read_clocks|Extrapolator|clock_gettime|Scheduler::(next|claim|take_step)",
    "disk": r"spool::Log|FileDisk|ext4|xfs|jbd2|blk_|vfs_|filemap",
    "encode": r"(?i)(nr|phy|server)::.*(encod|rate_match|interleav|parity)",
    "decode": r"nr::|phy::|compression::",
    "keys": r"(?i)gmac|gcm|aes|Sealer|EVP_|Subkey",
    "packets": r"Memif|Dpdk|rte_|Udp|Outbox|Pieces|Receiver|Sender|memmove|memcpy|udp|skb|sock|ip_|net_",
    "protocol": r"",
}

Line = dict[str, Any]


@dataclass
class Attempt:
    server: str
    site: str
    prbs: int
    has_failed: bool
    is_hedged: bool
    end_us: int
    after: dict[str, int]


def quantile(values: Iterable[float], share: float) -> float:
    ranked = sorted(values)
    return ranked[math.ceil(share * len(ranked)) - 1]


def history(program: str, run: Path) -> Iterator[Line]:
    with subprocess.Popen([program, "history", run, "--all"], stdout=subprocess.PIPE, text=True) as reader:
        wanted = ('{"ev":"attempt"', '{"ev":"hold"', '{"ev":"late"')
        yield from (json.loads(line) for line in reader.stdout or () if line.startswith(wanted))


def read_slots(program: str, run: Path) -> tuple[dict[int, list[Attempt]], list[Line]]:
    """The attempts that got a verdict, by slot, and the nodes' stalls."""
    events: dict[str, list[Line]] = defaultdict(list)
    for line in history(program, run):
        events[line["ev"]].append(line)
    holds: dict[tuple[int, int], list[tuple[int, str]]] = defaultdict(list)
    for hold in events["hold"]:
        holds[hold["user"], hold["seq"]].append((hold["t_us"], hold["node"]))
    slots: dict[int, list[Attempt]] = defaultdict(list)
    for line in events["attempt"]:
        if line["end"] not in ("acked", "failed") or "sent_us" not in line:
            continue
        end = (line["slot"] + 1) * SLOT_US
        after = {"sent": line["sent_us"] - end, "verdict": line["t_us"] - end}
        held = sorted(hold for hold in holds[line["user"], line["seq"]] if end < hold[0] <= line["t_us"])
        after |= {phase: time - end for phase, (time, _) in zip(("decoded", "copied"), held, strict=False)}
        is_hedged = bool(held) and held[0][1] != line["server"]
        slots[line["slot"]].append(
            Attempt(
                line["server"], line["node"], line["prbs"], line["end"] == "failed", is_hedged, end, after
            )
        )
    return slots, events["late"]


def finishes(slot: list[Attempt], phase: str, unit: Callable[[Attempt], object]) -> list[int]:
    """When each unit's last attempt of the slot was through the phase."""
    last: dict[object, int] = {}
    for attempt in slot:
        if phase in attempt.after:
            last[unit(attempt)] = max(last.get(unit(attempt), -SLOT_US), attempt.after[phase])
    return list(last.values())


def print_phases(slots: list[list[Attempt]]) -> None:
    print("phase: attempts p50 p99 | in the median slot, half 90% last of: attempts | sites | servers")
    units: list[Callable[[Attempt], object]] = [id, lambda one: one.site, lambda one: one.server]
    for phase in PHASES:
        times = [one.after[phase] for slot in slots for one in slot if phase in one.after]
        columns = [[quantile(times, 0.5), quantile(times, 0.99)]]
        for unit in units:
            done = [found for slot in slots if (found := finishes(slot, phase, unit))]
            columns.append([statistics.median(quantile(one, q) for one in done) for q in (0.5, 0.9, 1)])
        print(f"{phase}:", " | ".join(" ".join(f"{time:.0f}" for time in column) for column in columns))


def print_the_last(slots: list[list[Attempt]], stalls: list[Line]) -> None:
    """An attempt is `behind` if its server or its site was over 250 us behind its schedule meanwhile."""
    stalled = {
        (stall["node"], slot)
        for stall in stalls
        for slot in range(stall["from_us"] // SLOT_US, stall["to_us"] // SLOT_US + 1)
    }

    def describe(chosen: list[tuple[Attempt, list[Attempt]]]) -> str:
        counts: Counter[str] = Counter()
        for one, slot in chosen:
            load: Counter[str] = Counter()
            for other in slot:
                load[other.server] += other.prbs
            during = range(one.end_us // SLOT_US, (one.end_us + one.after["verdict"]) // SLOT_US + 1)
            counts["failed"] += one.has_failed
            counts["on the fullest server"] += one.server == load.most_common(1)[0][0]
            counts["decoded by the standby"] += one.is_hedged
            counts["behind"] += any((n, at) in stalled for n in (one.server, one.site) for at in during)
        prbs = statistics.median(one.prbs for one, _ in chosen)
        sent = statistics.median(one.after["sent"] for one, _ in chosen)
        shares = ", ".join(f"{count / len(chosen):.0%} {name}" for name, count in counts.items())
        return f"median {prbs:.0f} PRBs, sent at {sent:.0f}; {shares}"

    last = [(max(slot, key=lambda one: one.after["verdict"]), slot) for slot in slots]
    last.sort(key=lambda found: -found[0].after["verdict"])
    print("any attempt:", describe([(one, slot) for slot in slots for one in slot[:: len(slot) // 8 + 1]]))
    print("a slot's last:", describe(last))
    print("of the latest 5% of slots:", describe(last[: len(last) // 20 + 1]))


def print_costs(functions: Counter[str], kinds: dict[str, str], carrier_slots: float) -> None:
    def costs(counts: Iterable[tuple[str, int]]) -> str:
        return ", ".join(f"{name} {1e6 * count / SAMPLE_HZ / carrier_slots:.1f}" for name, count in counts)

    by_kind: Counter[str] = Counter()
    by_name: Counter[str] = Counter()
    for function, count in functions.items():
        by_kind[kinds[function]] += count
        plain = re.sub(r"N_\w+::|\(anonymous namespace\)::|<.*", "", function)
        by_name["::".join(plain.split("::")[-2:])] += count
    print("the dearest functions:", costs(by_name.most_common(DEAREST)))
    print("us a carrier-slot:", costs(by_kind.items()))


def print_cores(profile: Path, epoch_ns: int, slots: list[int], carriers: int) -> None:
    period = SLOT_US * math.gcd(*(slot - slots[0] for slot in slots))
    first, last = ((slot + 1) * SLOT_US for slot in (slots[0], slots[-1]))
    script = ["perf", "script", "-i", str(profile), "--comms", "ranpool-server", "-F", "time,ip,sym", "--ns"]
    kinds: dict[str, str] = {}
    bins: dict[int, Counter[str]] = defaultdict(Counter)
    functions: Counter[str] = Counter()
    for line in subprocess.run(script, capture_output=True, text=True, check=True).stdout.splitlines():
        time, _, function = line.split(maxsplit=2)
        air_us = (int(time.rstrip(":").replace(".", "")) - epoch_ns) // 1000
        if function not in kinds:
            kinds[function] = next(kind for kind, pattern in WORK.items() if re.search(pattern, function))
        if first <= air_us < last:
            bins[(air_us - first) % period // BIN_US * BIN_US][kinds[function]] += 1
            functions[function] += 1
    print_costs(functions, kinds, carriers * (last - first) / SLOT_US)
    print("% of the cores from:", *WORK)
    for label, counts in [*sorted(bins.items()), ("all", sum(bins.values(), Counter[str]()))]:
        print(f"{label}:", *(f"{100 * counts[kind] / counts.total():.0f}" for kind in WORK))


def print_totals(report: Line) -> None:
    up, down = report["uplink"], report["downlink"]
    carrier_slots = report["carriers"] * report["duration_s"] * 1e6 / SLOT_US
    print(
        f"{report['mode']}, {report['carriers']} carriers on {report['pool_cores']} cores:",
        f"{1e6 * report['pool_busy_s'] / carrier_slots:.1f} us a carrier-slot,",
        f"{up['delivered_mbps'] / report['carriers']:.1f} Mbit/s each,",
        f"{up['refused_prb_share']:.1%} refused,",
        f"{up['on_time_share']:.2%} on time, {down['blank'] / max(down['slots_with_data'], 1):.2%} blank,",
        f"delivery p99 {up['delivery_us']['p99'] / 1000:.0f} ms, release p50 {up['release_us']['p50']:.0f}",
    )


def main(program: str, verb: str, options: list[str]) -> None:
    with tempfile.TemporaryDirectory() as folder:
        run, profile = Path(folder, "run"), Path(folder, "perf.data")
        perf = ["perf", "record", "-q", "-e", "cpu-clock", f"-F{SAMPLE_HZ}", "-kmonotonic", f"-o{profile}"]
        command = [*(perf if verb == "run" else []), program, verb, *options, "--out", str(run)]
        done = subprocess.run(command, capture_output=True, text=True)
        if done.returncode not in (0, 1):
            sys.exit(done.stderr)
        report = json.loads((run / "report.json").read_text())
        print_totals(report)
        slots, stalls = read_slots(program, run)
        if len(slots) < 2:
            sys.exit("phases.py: fewer than two slots had a verdict")
        print_phases(list(slots.values()))
        print_the_last(list(slots.values()), stalls)
        if verb == "run":
            facts = json.loads((run / "run.json").read_text())
            if facts["time_scale"] == 1:
                print_cores(profile, facts["monotonic_epoch_ns"], sorted(slots), report["carriers"])


if __name__ == "__main__":
    if len(sys.argv) < 4 or sys.argv[2] not in ("run", "simulate"):
        sys.exit(__doc__)
    main(sys.argv[1], sys.argv[2], sys.argv[3:])
