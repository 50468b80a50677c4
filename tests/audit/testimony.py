#!/usr/bin/env python3
"""Judges a run by what the outside application has on its disk, in place of its upper node's word.

Example, with a copy of each host's folder: tests/audit/testimony.py ledger copies/* --out run
"""

import json
import re
import shutil
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

import audit
import host
import record
from findings import Findings
from record import CRASHES, Fault, Line, Setting

APPLICATIONS_EVENTS = ("deliver", "gap", "end", "rewind")


def read_lines(path: Path) -> Iterator[Line]:
    with path.open("rb") as file:
        yield from map(json.loads, file)


class Testimony(audit.Sources):
    """The run's history, with the ledger's lines, the salvaged ones, and the faults as they were caused."""

    def __init__(self, program: Path, run: Path, folders: Sequence[Path]) -> None:
        super().__init__(program, run)
        self.folders = folders
        self.setting = record.read_setting(run)
        self.salvaged: dict[int, list[Line]] = defaultdict(list)  # by carrier
        self.deeds = [Fault(**deed) for deed in self.files("deeds")]
        per_carrier = self.setting.places // self.setting.carriers
        for line in self.files("salvaged"):
            if line["ev"] == "hold":
                # A piece of history that does not begin with its life cannot tell which that was.
                crashes = (
                    f for f in self.setting.faults if f.node == line["node"] and f.end_us > line["t_us"]
                )
                line["life"] = min(fault.life for fault in crashes)
            if "user" in line:
                self.salvaged[line["user"] % self.setting.places // per_carrier].append(line)
            elif "carrier" in line:
                self.salvaged[line["carrier"]].append(line)

    def files(self, name: str) -> Iterator[Line]:
        for folder in self.folders:
            for path in sorted(folder.glob(f"{name}/*")):
                yield from read_lines(path)

    def read_setting(self) -> Setting:
        setting = self.setting
        deeds = self.deeds
        for index, fault in enumerate(setting.faults):
            if fault.action in CRASHES:
                reboots = (deed for deed in deeds if deed.node == fault.node and deed.action == "reboot")
                rebooted = any(fault.start_us <= deed.start_us <= fault.end_us + 1000 for deed in reboots)
                setting.faults[index] = fault._replace(action="reboot" if rebooted else "kill")
        setting.faults += [deed for deed in deeds if deed.action in ("pause", "full_disk")]
        for deed in deeds:
            if deed.action == "reboot" and deed.node.startswith("site"):
                setting.forgot_us.setdefault(deed.node, []).append(deed.start_us)
        setting.unrecorded_us = []
        book = "".join(path.read_text() for path in self.folders[0].glob("network.yaml"))
        setting.domains |= dict(re.findall(r"(server-\d+): (?!127\.)([^:]+):", book))
        return setting

    def on_the_runs_clock(self, line: Line, node: str) -> Line:
        ahead_us = self.setting.clocks_us.get(node, [0])[0]
        return line | {key: line[key] - ahead_us for key in ("t_us", "deadline_us") if key in line}

    def without_ghosts(self, lines: Iterator[Line], site: str) -> Iterator[Line]:
        """The rig's devices are in their site's state, so an old state has copies of them, which are none.

        Those copies' attempts are left out only while no server grants them.
        """
        restores = [deed for deed in self.deeds if deed.node == site and deed.action == "restore"]
        for line in lines:
            if restores and line["ev"] == "attempt":
                slot_us = line["slot"] * record.SLOT_US
                if line["server"] != "nobody" or line["end"] == "acked":
                    restores = [deed for deed in restores if deed.end_us > slot_us]
                elif slot_us >= restores[0].start_us - record.FAULT_MARGIN_US:
                    continue
            yield line

    def carrier_lines(self, carrier: int) -> Iterator[Line]:
        def identity(line: Line) -> tuple[object, ...]:
            return tuple(line.get(key) for key in ("ev", "node", "life", "user", "seq", "slot"))

        site = self.setting.site_of(carrier)
        missing = {identity(line): line for line in self.salvaged[carrier]}
        for line in self.without_ghosts(super().carrier_lines(carrier), site):
            if missing:
                missing.pop(identity(line), None)
            if line["ev"] not in APPLICATIONS_EVENTS:
                yield line
        for line in self.without_ghosts(iter(missing.values()), site):
            if line["ev"] not in (*APPLICATIONS_EVENTS, "air"):
                yield self.on_the_runs_clock(line, line["node"] if line["ev"] != "hold" else site)
        # Servers and upper nodes follow their sites' clocks.
        for line in read_lines(self.folder / "testimony" / str(carrier)):
            yield self.on_the_runs_clock(line, site)


def judge(program: Path, witness: Path, ledger: Path, folders: Sequence[Path], run: Path) -> Findings:
    """`folders` are of nodes started by hand. With none, `run` is of `ranpool run --outside`."""
    if folders:
        subprocess.run(
            [program, "gather", *folders, "--out", run, "--force"], check=True, capture_output=True
        )
        with (run / "summary").open("w") as summary:
            if (status := subprocess.run([program, "check", run], stdout=summary).returncode) > 1:
                raise host.Failure(f"ranpool check ended with {status}")
    if ledger.is_dir():
        shutil.copytree(ledger, run / "testimony", dirs_exist_ok=True)
    else:
        (run / "testimony").mkdir(exist_ok=True)
        subprocess.run([witness, "print", (folders or [run])[0], ledger, run / "testimony"], check=True)
    return audit.audit(Testimony(program, run, folders or [run]))


def problems(found: Findings, run: Path, on_time: bool) -> list[str]:
    """`ranpool check` saw no salvaged lines, so its counts may be lower. Its verdicts must be the same."""
    promises = record.read_json(run / "report.json")["promises"]
    differing = (name for name in audit.SAFETY if promises[name] == (name in found.promises_broken()))
    return audit.describe(found, on_time) + [
        f"{name}: ranpool check says {promises[name]}" for name in differing
    ]


def main() -> int:
    parser = audit.common_options(__doc__)
    host.add_programs(parser)
    parser.add_argument("ledger", type=Path, help="or the folder that `witness print` made of it")
    parser.add_argument("folders", type=Path, nargs="*", help="none, if --out is of `ranpool run --outside`")
    parser.add_argument("--out", type=Path, required=True)
    options = parser.parse_args()
    try:
        found = judge(options.program, options.witness, options.ledger, options.folders, options.out)
        return audit.conclude(problems(found, options.out, options.on_time))
    except (OSError, subprocess.CalledProcessError, host.Failure) as error:
        parser.error(str(error))


if __name__ == "__main__":
    sys.exit(main())
