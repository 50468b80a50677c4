#!/usr/bin/env python3
"""Judges a run by what the outside application has on its disk, in place of its upper node's word.

Example, with a copy of each host's folder: tests/audit/testimony.py ledger copies/* --out run
"""

import json
import math
import re
import shutil
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import audit
import host
import record
from findings import Findings
from record import CRASHES, Fault, Line, Setting

ROLLBACKS = "histories rolled back"
CALLS = ("deliver", "gap", "recovered", "end", "undo")


def read_lines(path: Path) -> Iterator[Line]:
    with path.open("rb") as file:
        yield from map(json.loads, file)


def files(folders: Sequence[Path], name: str) -> Iterator[Line]:
    """Each line once: the histories that one node has set aside all begin alike."""
    lines: dict[bytes, None] = {}
    for folder in folders:
        for path in sorted(folder.glob(f"{name}/*")):
            lines |= dict.fromkeys(path.read_bytes().splitlines())
    return map(json.loads, lines)


def call_of(line: Line) -> tuple[object, ...]:
    return line["ev"], line.get("user"), line.get("seq") if line["ev"] != "end" else None


def identity(line: Line) -> tuple[object, ...]:
    if line["ev"] in CALLS:  # They repeat after a reboot.
        return *call_of(line), line["t_us"]
    return tuple(line.get(key) for key in ("ev", "node", "life", "user", "seq", "slot", "end", "digest"))


def sort_by_time(lines: list[Line]) -> None:
    held_us: dict[tuple[str, int, int], float] = {}

    def time_of(line: Line) -> float:
        if line["ev"] == "hold":
            held_us.setdefault((line["node"], line["user"], line["seq"]), line["t_us"])
        # A server's ACK has no time, and stays after its hold if it was.
        if line["ev"] == "acknowledge":
            return held_us.get((line["node"], line["user"], line["seq"]), -math.inf)
        # A leave bears its slot's start, which can be just before the user's last ACK.
        return float(line.get("t_us", 0) + record.SLOT_US * (line["ev"] == "leave"))

    lines.sort(key=time_of)


class Testimony(audit.Sources):
    """The run's history, with the ledger's lines, the salvaged ones, and the faults as they were caused."""

    def __init__(
        self, program: Path, run: Path, folders: Sequence[Path], removed: Sequence[str] = ()
    ) -> None:
        super().__init__(program, run, removed)
        self.setting = setting = super().read_setting()
        self.salvaged: dict[int, list[Line]] = defaultdict(list)  # by carrier
        per_carrier = setting.places // setting.carriers
        for line in files(folders, "salvaged"):
            if "user" in line:
                self.salvaged[line["user"] % setting.places // per_carrier].append(line)
            elif line["ev"] == "submit":
                self.salvaged[line["carrier"]].append(line)
        self.deeds = [Fault(**deed) for deed in files(folders, "deeds")]
        self.crashes: dict[str, list[Fault]] = defaultdict(list)
        for deed in self.deeds:
            if deed.action in CRASHES:
                self.add_crash(deed)
        if folders:
            self.take_faults_from_deeds()
            book = (folders[0] / "network.yaml").read_text()
            setting.domains |= dict(re.findall(r"(server-\d+): (?!127\.)([^:]+):", book))

    def add_crash(self, deed: Fault) -> None:
        """A host that lost power could not note when. It was last heard then."""
        earlier = self.crashes[deed.node]
        if deed.start_us > deed.end_us:
            since_us = earlier[-1].end_us if earlier else -math.inf
            heard = (fault.start_us for fault in self.setting.faults if fault.node == deed.node)
            deed = deed._replace(
                start_us=max((t for t in heard if since_us < t < deed.end_us), default=deed.end_us)
            )
        earlier.append(deed._replace(life=len(earlier) + 1))

    def take_faults_from_deeds(self) -> None:
        setting = self.setting
        setting.faults = [fault for fault in setting.faults if fault.action not in CRASHES]
        setting.faults += [deed for deed in self.deeds if deed.action in ("pause", "full_disk")]
        setting.unrecorded_us = []
        for deed in self.deeds:
            if deed.action == "restore":
                setting.rolled_back_us.setdefault(deed.node, []).append(deed.end_us - record.FAULT_MARGIN_US)
        for node, crashes in self.crashes.items():
            setting.faults += crashes
            setting.forgot_us[node] = [crash.end_us for crash in crashes if crash.action == "reboot"]

    def read_setting(self) -> Setting:
        return self.setting

    def life_of(self, line: Line) -> int:
        """By the starts that were really made, since a restored node's own numbers may repeat."""
        outages = ((crash.start_us + crash.end_us) / 2 for crash in self.crashes[line["node"]])
        return 1 + len([t_us for t_us in outages if t_us < line["t_us"]])

    def number_life(self, line: Line) -> Line:
        return line | {"life": self.life_of(line)} if line["ev"] == "hold" and self.deeds else line

    def on_the_runs_clock(self, line: Line) -> Line:
        """As `ranpool gather` has done for the history's lines."""
        clocks_us = self.setting.clocks_us.get(line["node"])
        if not clocks_us or "t_us" not in line:
            return line
        ahead_us = round(clocks_us[: self.life_of(line)][-1])
        return line | {key: line[key] - ahead_us for key in ("t_us", "deadline_us") if key in line}

    def without_ghosts(self, lines: Iterable[Line], site: str) -> Iterator[Line]:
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
        site = self.setting.site_of(carrier)
        lines = [self.number_life(line) for line in super().carrier_lines(carrier)]
        if self.salvaged[carrier]:
            found = (self.number_life(self.on_the_runs_clock(line)) for line in self.salvaged[carrier])
            missing: dict[tuple[object, ...], Line] = {}
            for line in found:
                missing.setdefault(identity(line), line)  # A server may hold a block again.
            for line in lines:
                missing.pop(identity(line), None)
            lines += missing.values()
            sort_by_time(lines)
        yield from self.without_ghosts((line for line in lines if line["ev"] not in CALLS), site)
        # Only the upper node's history has its times on the run's clock, and those are all that it is asked.
        times = {call_of(line): line["t_us"] for line in lines if line["ev"] in CALLS}
        for line in read_lines(self.folder / "testimony" / str(carrier)):
            yield line | {"t_us": times.get(call_of(line), line["t_us"])}


def judge(
    program: Path,
    witness: Path,
    ledger: Path,
    folders: Sequence[Path],
    run: Path,
    removed: Sequence[str] = (),
) -> Findings:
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
    testimony = Testimony(program, run, folders, removed)
    found = audit.audit(testimony)
    found.counts[ROLLBACKS] = len([deed for deed in testimony.deeds if deed.action == "rollback"])
    return found


def problems(found: Findings, run: Path, on_time: bool) -> list[str]:
    """`ranpool check` saw no salvaged lines, so its counts may be lower. Its verdicts must be the same."""
    if found.counts[ROLLBACKS]:
        print("`ranpool check` was shown a false history, so its verdicts are not compared.")
        return audit.describe(found, on_time)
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
    audit.add_removed(parser)
    options = parser.parse_args()
    try:
        found = judge(
            options.program, options.witness, options.ledger, options.folders, options.out, options.removed
        )
        return audit.conclude(problems(found, options.out, options.on_time))
    except (OSError, subprocess.CalledProcessError, host.Failure) as error:
        parser.error(str(error))


if __name__ == "__main__":
    sys.exit(main())
