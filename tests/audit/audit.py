#!/usr/bin/env python3
"""A second checker of the five promises. It shares no code with `ranpool check`, and compares answers.

Example: tests/audit/audit.py out/small
"""

import argparse
import gc
import multiprocessing
import os
import subprocess
import sys
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import record
from findings import RULES, Findings
from rules import CarrierAudit

DEFAULT_PROGRAM = Path(__file__).resolve().parent.parent.parent / "build" / "ranpool"
SAFETY = ("one_outcome", "two_copies", "in_order", "downlink")
# Calm slots outnumber the overloaded ones, and would hide their misses.
SLOT_SETS = {"covered": "that promise 5 covers", "surge": "of those within a surge"}
OUTCOMES = ("acked", "failed", "refused", "missed")
COMPARED = {
    "uplink": (*OUTCOMES, "delivered", "recovered", "lost", "in_doubt", "slots_admitted", "slots_on_time"),
    "downlink": ("slots_with_data", "blank"),
    "history": ("copies_unverified",),
    "users": ("ended", "delivered_in_doubt"),
}


class Sources:
    """Where the audit's facts come from."""

    def __init__(self, program: Path, folder: Path, removed: Sequence[str] = ()) -> None:
        self.program, self.folder, self.removed = program, folder, tuple(removed)

    def read_setting(self) -> record.Setting:
        return replace(record.read_setting(self.folder), removed=self.removed)

    def node_lines(self, node: str) -> tuple[list[record.Line], int]:
        return record.node_lines(self.program, self.folder, node)

    def carrier_lines(self, carrier: int) -> Iterator[record.Line]:
        return record.carrier_lines(self.program, self.folder, carrier)


# Workers inherit these, since they can be too large to send with every task.
_inherited: list[Sources] = []


def node_lines(node: str) -> tuple[list[record.Line], int]:
    return _inherited[0].node_lines(node)


def audit_carrier(setting: record.Setting, carrier: int) -> Findings:
    gc.disable()  # Nothing here has cycles, and looking for them among millions of blocks is slow.
    return CarrierAudit(setting, carrier).run(_inherited[0].carrier_lines(carrier))


def is_first_word_of_a_late_site(line: record.Line, setting: record.Setting) -> bool:
    node = line["node"]
    is_of_a_site = line["ev"] == "forgot" and node.startswith("site-")
    return is_of_a_site and node not in setting.began_us and setting.is_in_first_life(node, line["t_us"])


def take_node_line(line: record.Line, setting: record.Setting, found: Findings) -> None:
    node = line["node"]
    if line["ev"] == "start":
        setting.lives.add((node, line["life"]))
    elif line["ev"] == "late":
        bits = int(line.get("sites", "0"), 16)
        held_up = [f"{node}/site-{line['first_site'] + bit}" for bit in range(64) if bits >> bit & 1]
        for name in held_up or [node]:
            setting.late.setdefault(name, []).append((line["from_us"], line["to_us"]))
    elif line["ev"] in ("note", "resume"):
        pass
    elif node == "switch" and line["ev"] in ("plays_loss", "lost_packet"):
        pass  # Lateness is judged here only where no packet can have been lost.
    elif setting.follows_a_reboot(node, line["t_us"]):
        setting.forgot_us.setdefault(node, []).append(line["t_us"])
    elif is_first_word_of_a_late_site(line, setting):
        setting.began_us[node] = line["t_us"]
    else:
        found.add("forgot_without_reboot", str(line))


def audit(sources: Sources) -> Findings:
    """Carriers share nothing, so they are judged one by one: that bounds the memory and uses every core."""
    setting = sources.read_setting()
    nodes = sorted(path.name for path in (sources.folder / "history").iterdir())
    found = Findings()
    _inherited[:] = [sources]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), multiprocessing.get_context("fork")) as pool:
        for lines, others in pool.map(node_lines, nodes):
            found.counts["lines_recorded"] += others
            for line in lines:
                take_node_line(line, setting, found)
        for part in pool.map(partial(audit_carrier, setting), range(setting.carriers)):
            found.merge(part)
    return found


def disagreements(found: Findings, folder: Path) -> list[str]:
    report = record.read_json(folder / "report.json")
    # No line of the history tells of these, since the checker draws them from the scenario.
    for key in COMPARED["downlink"]:
        report["downlink"][key] -= report["downlink"].get("unsubmitted", 0)
    pairs = [("lines", found.counts["lines"], found.counts["lines_recorded"])]
    pairs += [("lost in silence", found.broken["lost_in_silence"], report["loss"]["unnamed"])]
    pairs += [("causes of refusals", found.counts["refused"], sum(report["uplink"]["refused_for"].values()))]
    pairs += [("lost events", 0, report["history"]["lost_events"])]
    pairs += [(key, found.counts[key], report[part][key]) for part, keys in COMPARED.items() for key in keys]
    pairs += [(name, name not in found.promises_broken(), report["promises"][name]) for name in SAFETY]
    return [f"{name}: {ours} here, {theirs} by ranpool" for name, ours, theirs in pairs if ours != theirs]


def lateness(found: Findings, slots: str = "covered") -> tuple[str, bool]:
    on_time, rig_late, missed = (found.counts[f"{slots}_{end}"] for end in ("on_time", "rig_late", "missed"))
    total = on_time + rig_late + missed
    share = on_time / (on_time + missed) if missed else 1
    text = (
        f"{on_time / max(total, 1):.4%} of the {total:,} admitted slots {SLOT_SETS[slots]} were on time; "
        f"{share:.4%} without the {rig_late:,} in which the rig ran late"
    )
    return text, share >= 0.999 and rig_late <= 0.01 * total


def late_surges(found: Findings) -> Iterator[str]:
    for start_us in sorted({start_us for start_us, _ in found.surges}):
        on_time, missed = (found.surges[start_us, outcome] for outcome in ("on_time", "missed"))
        if missed > 0.001 * (on_time + missed):
            yield f"{missed:,} of {on_time + missed:,} slots were late in the surge at {start_us / 1e6:g} s"


def describe(found: Findings, on_time: bool) -> list[str]:
    """Prints the figures, and returns the problems."""
    print("; ".join(f"{name} {count:,}" for name, count in sorted(found.counts.items())))
    for name, (time_us, where) in sorted(found.worst_us.items()):
        print(f"Longest from {name}: {time_us / 1000:,.1f} ms ({where})")
    problems = []
    for rule, count in found.broken.items():
        text = "\n  ".join([f"{RULES[rule]}: {rule}, {count:,} times", *found.examples[rule]])
        if on_time or RULES[rule] != "on_time":
            problems.append(text)
        else:
            print(text)
    for slots in SLOT_SETS:
        text, kept = lateness(found, slots)
        print(text)
        if on_time and not kept:
            problems.append(f"on_time: {text}")
    for text in late_surges(found):
        print(text)
        problems += [f"on_time: {text}"] if on_time else []
    return problems


def judge(program: Path, folder: Path, on_time: bool, removed: Sequence[str] = ()) -> list[str]:
    found = audit(Sources(program, folder, removed))
    return describe(found, on_time) + disagreements(found, folder)


def conclude(problems: list[str]) -> int:
    print("\n".join(f"FOUND {problem}" for problem in problems) or "The audit found nothing.")
    return 1 if problems else 0


def absolute(text: str) -> Path:
    return Path(text).absolute()


def common_options(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--program", type=absolute, default=DEFAULT_PROGRAM, help="default: build/ranpool")
    parser.add_argument(
        "--on-time", action="store_true", help="fail on promise 5 too, which needs idle cores"
    )
    return parser


def add_removed(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--removed", action="append", default=[], metavar="SITE", help="`ranpool pool remove` took it out"
    )


def main() -> int:
    parser = common_options(__doc__)
    parser.add_argument("folder", type=Path, help="the --out folder of a run")
    add_removed(parser)
    options = parser.parse_args()
    try:
        return conclude(judge(options.program, options.folder, options.on_time, options.removed))
    except (OSError, subprocess.CalledProcessError) as error:
        parser.error(str(error))


if __name__ == "__main__":
    sys.exit(main())
