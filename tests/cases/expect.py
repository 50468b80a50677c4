"""Plays scenarios, and holds each one's report against its `# expect:` lines.

A line is a Python expression over the fields of report.json, the exit `status` and charts.json's `timeline`.
With `# or refused: KEY`, an exit status of 2 with a message that names the key holds too.
A case with `# open bug: ID` may miss its last expectation and no other, and must if it is simulated.
The fix takes that line off.
Files named sim-* are simulated, and others run live, at true time, which takes 12 CPUs.
One stall of the host can fail an `# expect on a quiet host:` line, so a miss fails only with --quiet-host,
and is otherwise printed. With `# seeds: FIRST to LAST`, the case must hold on each of them.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace

DEFAULT_PROGRAM = Path(__file__).resolve().parents[2] / "build" / "ranpool"
LIVE_CPUS, SKIPPED = 12, 77


class NotPlayed(Exception):
    """No mark of an open bug excuses it."""


def marks(scenario: Path, mark: str) -> list[str]:
    return re.findall(rf"^# {mark}: (.+)$", scenario.read_text(), re.MULTILINE)


def fields_of(file: Path) -> dict[str, object]:
    return dict(vars(json.loads(file.read_text(), object_hook=lambda fields: SimpleNamespace(**fields))))


def missed(expectations: list[str], names: dict[str, object]) -> list[str]:
    return [
        f"{line} (is {eval(re.split(r' [<>=]=? ', line)[0], {}, names)})"
        for line in expectations
        if not eval(line, {}, names)
    ]


def shortfalls(program: Path, scenario: Path, quiet_host: bool) -> list[str]:
    ranges = [map(int, line.split(" to ")) for line in marks(scenario, "seeds")]
    if not ranges:
        return play(program, scenario, quiet_host, [])
    return [
        f"seed {seed}: {problem}"
        for first, last in ranges
        for seed in range(first, last + 1)
        for problem in play(program, scenario, quiet_host, ["--set", f"seed={seed}"])
    ]


def play(program: Path, scenario: Path, quiet_host: bool, options: list[str]) -> list[str]:
    expectations = marks(scenario, "expect(?: on a quiet host)?" if quiet_host else "expect")
    if not expectations:
        raise NotPlayed("the scenario expects nothing")
    verb = ["simulate", "--threads", "1"] if scenario.name.startswith("sim-") else ["run"]
    verb += [str(scenario), *options]
    with tempfile.TemporaryDirectory() as folder:
        done = subprocess.run(
            [program, *verb, "--out", folder], check=False, stderr=subprocess.PIPE, text=True
        )
        print(done.stderr, end="", file=sys.stderr)
        if done.returncode == 2 and any(key in done.stderr for key in marks(scenario, "or refused")):
            return []
        if done.returncode not in (0, 1):
            raise NotPlayed(" ".join([f"exit status {done.returncode}", *options]))
        names = fields_of(Path(folder, "report.json"))
        names["timeline"] = fields_of(Path(folder, "charts.json"))["timeline"]
    names |= {"status": done.returncode, "true": True, "false": False}
    for miss in [] if quiet_host else missed(marks(scenario, "expect on a quiet host"), names):
        print(f"{scenario.stem}: MISSED, by the pool or by a stall of this host: {miss}")
    return missed(expectations, names)


def judge(program: Path, scenario: Path, quiet_host: bool) -> tuple[bool, str]:
    """Whether the case passes, and why."""
    try:
        found = shortfalls(program, scenario, quiet_host)
    except NotPlayed as error:
        return False, str(error)
    problems, bugs = "; ".join(found), ", ".join(marks(scenario, "open bug"))
    excused = marks(scenario, "expect(?: on a quiet host)?")[-1] + " (is "
    if not bugs or not all(excused in problem for problem in found):
        return not problems, problems or "holds"
    if problems:
        return True, f"open bug {bugs} showed: {problems}"
    is_live = not scenario.name.startswith("sim-")
    return is_live, f"open bug {bugs} did not show. If it is mended, take the mark off"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("scenarios", type=Path, nargs="+")
    parser.add_argument("--quiet-host", action="store_true")
    options = parser.parse_args()
    if len(os.sched_getaffinity(0)) < LIVE_CPUS and any(
        p.name.startswith("live-") for p in options.scenarios
    ):
        print(f"A live case takes {LIVE_CPUS} CPUs.")
        return SKIPPED
    verdicts = {path: judge(options.program, path, options.quiet_host) for path in options.scenarios}
    for path, (_, why) in verdicts.items():
        print(f"{path.stem}: {why}")
    return int(not all(passes for passes, _ in verdicts.values()))


if __name__ == "__main__":
    sys.exit(main())
