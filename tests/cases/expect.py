"""Plays scenarios, and holds each one's report against its `# expect:` lines.

A line is a Python expression over the fields of report.json.
Files named sim-* are simulated, and others run live, at true time, which takes 12 CPUs.
One stall of the host can fail an `# expect on a quiet host:` line, so those count only with --quiet-host.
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


def shortfalls(program: Path, scenario: Path, quiet_host: bool) -> list[str]:
    mark = "expect(?: on a quiet host)?" if quiet_host else "expect"
    expectations = re.findall(rf"^# {mark}: (.+)$", scenario.read_text(), re.MULTILINE)
    if not expectations:
        return ["the scenario expects nothing"]
    verb = ["simulate", "--threads", "1"] if scenario.name.startswith("sim-") else ["run"]
    with tempfile.TemporaryDirectory() as folder:
        status = subprocess.run([program, *verb, scenario, "--out", folder], check=False).returncode
        if status not in (0, 1):
            return [f"exit status {status}"]
        text = Path(folder, "report.json").read_text()
    report = json.loads(text, object_hook=lambda fields: SimpleNamespace(**fields))
    names = {**vars(report), "true": True, "false": False}
    return [
        f"{line} (is {eval(re.split(r' [<>=]=? ', line)[0], {}, names)})"
        for line in expectations
        if not eval(line, {}, names)
    ]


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
    found = {path.stem: shortfalls(options.program, path, options.quiet_host) for path in options.scenarios}
    for name, problems in found.items():
        print(f"{name}: {'; '.join(problems) or 'holds'}")
    return int(any(found.values()))


if __name__ == "__main__":
    sys.exit(main())
