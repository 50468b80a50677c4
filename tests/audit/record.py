"""What a run's folder says: its history lines, its sizes, and its faults as they really happened."""

import json
import math
import re
import subprocess
from bisect import bisect_right
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

Line = dict[str, Any]
Life = tuple[str, int]
SLOT_US = 500
FIBRE_US_PER_KM = 5
CRASHES = ("kill", "reboot")
# Above the largest clock offset that is drawn, and the time that a signal takes.
FAULT_MARGIN_US = 10_000
# After a fault that promise 5 does not cover, sites must find their servers again.
SETTLE_US = 50_000
BATCH_BYTES = 1 << 18


class Fault(NamedTuple):
    action: str
    node: str
    start_us: float
    end_us: float
    life: int = 1


class Spans:
    """A set of moments, given as intervals."""

    def __init__(self, spans: Iterable[tuple[float, float]]) -> None:
        self.starts: list[float] = []
        self.ends: list[float] = []
        for start, end in sorted(spans):
            if self.ends and start <= self.ends[-1]:
                self.ends[-1] = max(self.ends[-1], end)
            else:
                self.starts.append(start)
                self.ends.append(end)

    def start_before(self, moment: float) -> float:
        return self.starts[bisect_right(self.starts, moment) - 1]

    def touch(self, start: float, end: float) -> bool:
        index = bisect_right(self.starts, end) - 1
        return index >= 0 and self.ends[index] >= start


@dataclass
class Setting:
    """All that the rules need besides one carrier's lines."""

    carriers: int = 1
    carriers_per_site: int = 4
    places: int = 256
    deadline_us: int = 2000
    plan_lead_slots: int = 2
    fibre_us: float = 75
    domains: dict[str, str] = field(default_factory=dict)  # of servers; by default each is its own
    removed: tuple[str, ...] = ()  # the sites that an operator removed
    faults: list[Fault] = field(default_factory=list)
    lives: set[Life] = field(default_factory=set)
    forgot_us: dict[str, list[float]] = field(default_factory=dict)  # by site
    # A site that misses slot 0 says that it forgot. That excuses nothing, and it can have had no attempt.
    began_us: dict[str, float] = field(default_factory=dict)
    rolled_back_us: dict[str, list[float]] = field(default_factory=dict)  # when a site got an old state
    # Only of a run on separate machines: how far ahead a node's host was, and a life's unrecorded end.
    clocks_us: dict[str, list[float]] = field(default_factory=dict)
    clock_doubt_us: float = 0
    unrecorded_us: list[tuple[str, float, float]] = field(default_factory=list)
    late: dict[str, list[tuple[float, float]]] = field(default_factory=dict)

    def site_of(self, carrier: int) -> str:
        return f"site-{carrier // self.carriers_per_site}"

    def deadline_of(self, slot: int) -> int:
        return (slot + 1) * SLOT_US + self.deadline_us

    def plan_to_deadline(self, slot: int) -> tuple[int, int]:
        return (slot - self.plan_lead_slots) * SLOT_US, self.deadline_of(slot)

    def during(self, node: str, actions: tuple[str, ...], widen_us: float) -> Spans:
        hits = (fault for fault in self.faults if fault.node == node and fault.action in actions)
        spans = ((fault.start_us - widen_us, fault.end_us + widen_us) for fault in hits)
        return Spans((start, end) for start, end in spans if start < end)

    def deaths(self) -> dict[Life, Fault]:
        """The fault that ended each server's life. A drain ends one only if the next life began."""
        ended = {}
        for fault in sorted(self.faults, key=lambda fault: fault.start_us):
            drained = fault.action == "drain" and (fault.node, fault.life + 1) in self.lives
            if fault.node.startswith("server") and (fault.action in CRASHES or drained):
                ended[fault.node, fault.life] = fault
        return ended

    def death_times(self) -> dict[Life, float]:
        """When in a drain the server stops is not recorded, so it counts as alive to the end."""
        return {
            life: fault.start_us if fault.action in CRASHES else fault.end_us
            for life, fault in self.deaths().items()
        }

    def is_in_first_life(self, node: str, t_us: float) -> bool:
        return not any(f.node == node and f.action in CRASHES and f.start_us <= t_us for f in self.faults)

    def follows_a_reboot(self, node: str, t_us: float) -> bool:
        """The life that began about then did so on a host that had lost its memory."""
        crashes = [f for f in self.faults if f.node == node and f.action in CRASHES and f.start_us <= t_us]
        return bool(crashes) and min(crashes, key=lambda fault: abs(fault.end_us - t_us)).action == "reboot"


def read_json(path: Path) -> Any:
    return json.loads(path.read_bytes())


def read_setting(folder: Path) -> Setting:
    # The run spells its scenario out, one key a line.
    scenario = (folder / "scenario.yaml").read_text()
    numbers = dict(re.findall(r"^ *(\w+): (\d+)$", scenario, re.MULTILINE))
    per_site = int(numbers["carriers_per_site"])
    setting = Setting(
        int(numbers["sites"]) * per_site, per_site, plan_lead_slots=int(numbers["plan_lead_slots"])
    )
    setting.places = setting.carriers * int(numbers["users"])
    setting.deadline_us = read_json(folder / "report.json")["uplink"]["deadline_us"]
    # A sheet has distances of its own. With none, the pool has the most to spare.
    has_sheet = re.search(r"^cells: (?!none$)", scenario, re.MULTILINE)
    km = 0 if has_sheet else float(re.findall(r"^ *distance_km: (\S+)$", scenario, re.MULTILINE)[0])
    setting.fibre_us = km * FIBRE_US_PER_KM
    if racks := int(numbers.get("domains", 0)):
        setting.domains = {f"server-{n}": f"rack {n % racks}" for n in range(int(numbers["servers"]))}
    run = read_json(folder / "run.json")
    for clock in run.get("clocks", []):
        setting.clocks_us.setdefault(clock["node"], []).append(clock["offset"] / 1000)
        setting.clock_doubt_us = max(setting.clock_doubt_us, 2 * clock["doubt"] / 1000)
    # A process of several sites is listed under its first.
    for site in range(1, int(numbers["sites"]) if setting.clocks_us else 0):
        setting.clocks_us.setdefault(f"site-{site}", setting.clocks_us.get(f"site-{site - 1}", [0]))
    for gap in run.get("history_gaps", []):
        setting.unrecorded_us.append((gap["node"], gap["from"] / 1000, gap["to"] / 1000))
    for fault in run["faults"]:
        end = (fault.get("end") or math.inf) / 1000
        setting.faults.append(
            Fault(fault["action"], fault["node"], fault["start"] / 1000, end, fault["life"])
        )
    # Events that hit no one node are played at their stated times.
    pattern = r"at_s: ([\d.e+-]+), do: (partition|impair|replay|surge)\b.*?(?:for_s: ([\d.e+-]+))?}$"
    for at_s, action, for_s in re.findall(pattern, scenario, re.MULTILINE):
        start = float(at_s) * 1e6
        setting.faults.append(Fault(action, "", start, start + float(for_s or math.inf) * 1e6))
    return setting


def batches(program: Path, folder: Path, *options: str) -> Iterator[list[bytes]]:
    command = [str(program), "history", str(folder), "--all", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        while batch := process.stdout.readlines(BATCH_BYTES):
            yield batch
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)


def carrier_lines(program: Path, folder: Path, carrier: int) -> Iterator[Line]:
    for batch in batches(program, folder, "--carrier", str(carrier)):
        yield from json.loads(b"[" + b",".join(batch) + b"]")


def node_lines(program: Path, folder: Path, node: str) -> tuple[list[Line], int]:
    """A node's lines that belong to no carrier, and the number of its others."""
    own: list[Line] = []
    total = 0
    for batch in batches(program, folder, "--node", node):
        total += len(batch)
        own += map(
            json.loads,
            re.findall(
                rb'{"ev":"(?:late|start|forgot|plays_loss|lost_packet|note|resume)".*', b"".join(batch)
            ),
        )
    return own, total - len(own)
