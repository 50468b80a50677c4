"""Plays scenarios, and holds each one's report against its `# expect:` lines.

A line is a Python expression over the fields of report.json.
Files named sim-* are simulated, and others run live.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace

DEFAULT_PROGRAM = Path(__file__).resolve().parents[2] / "build" / "ranpool"


def shortfalls(program: Path, scenario: Path) -> list[str]:
    expectations = re.findall(r"^# expect: (.+)$", scenario.read_text(), re.MULTILINE)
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
    options = parser.parse_args()
    found = {path.stem: shortfalls(options.program, path) for path in options.scenarios}
    for name, problems in found.items():
        print(f"{name}: {'; '.join(problems) or 'holds'}")
    return int(any(found.values()))


if __name__ == "__main__":
    sys.exit(main())
