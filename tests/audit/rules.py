"""The five promises as rules over one carrier's history lines, written from the documents alone.

Those of the slot are here. `streams` follows each user's blocks, and `copies` their holders.
"""

import heapq
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from operator import itemgetter

from copies import Copies
from findings import Findings
from record import FAULT_MARGIN_US, SETTLE_US, SLOT_US, Fault, Line, Setting, Spans
from rig_delay import RigDelay, held_in_switch
from streams import Streams


def beyond_promise_5(fault: Fault) -> bool:
    """A stopped server or upper node, a full disk and a surge excuse no lateness."""
    if fault.node.startswith(("server", "upper")):
        return fault.action == "clock"
    return fault.action != "surge"


def with_uppers_merged(lines: Iterable[Line]) -> Iterator[Line]:
    """A site may pass between upper nodes, whose calls are then one stream. Each keeps its own order."""
    calls: dict[str, list[Line]] = defaultdict(list)
    for line in lines:
        if line["node"].startswith("upper") and "t_us" in line:
            calls[line["node"]].append(line)
        else:
            yield line
    yield from heapq.merge(*calls.values(), key=itemgetter("t_us"))


class CarrierAudit:
    """Takes one carrier's lines, each node's in its own order but the nodes in any, and then judges them."""

    def __init__(self, setting: Setting, carrier: int) -> None:
        self.setting = setting
        self.site = setting.site_of(carrier)
        self.found = Findings()
        self.streams = Streams(setting, self.site, self.found)
        self.senders: dict[int, int] = defaultdict(int)  # slot: a bit for each place heard in it
        self.user_bits: dict[int, int] = {}
        self.admitted: dict[int, bool] = {}  # slot: whether it was on time
        self.missed: list[Line] = []
        self.refused_late: dict[int, Line] = {}
        self.submitted: dict[int, tuple[str, ...]] = {}
        self.aired: dict[int, str] = {}
        self.last_aired = -1
        self.wrong_clock = setting.during(self.site, ("clock",), FAULT_MARGIN_US)
        self.hosts_ahead_us = setting.clocks_us.get(self.site, [0])

    def run(self, lines: Iterable[Line]) -> Findings:
        streams = self.streams
        takers: dict[str, Callable[[Line], None]] = {
            "attempt": self.attempt,
            "hold": streams.hold,
            "acknowledge": streams.acknowledge,
            "deliver": streams.deliver,
            "gap": streams.gap,
            "recovered": streams.take_block,
            "undo": streams.undo,
            "leave": streams.leave,
            "dismiss": streams.leave,
            "orphan": streams.orphan,
            "end": streams.end,
            "submit": self.submit,
            "air": self.air,
        }
        counts = self.found.counts
        for line in with_uppers_merged(lines):
            counts["lines"] += 1
            if taker := takers.get(line["ev"]):
                taker(line)
        streams.judge()
        copies = Copies(self.setting, self.found)
        for block in streams.all_blocks():
            copies.judge(block)
        self.judge_downlink()
        self.count_slots()
        return self.found

    def attempt(self, line: Line) -> None:
        slot, end, t_us = line["slot"], line["end"], line["t_us"]
        found = self.found
        # Servers that do not answer are late.
        if line.get("unanswered"):
            end = "missed"
        found.counts[end] += 1
        if slot * SLOT_US < self.setting.began_us.get(self.site, 0):
            found.add("forgot_without_reboot", f"{self.site} after {line}")
        bit = self.user_bits.setdefault(line["user"] % self.setting.places, 1 << len(self.user_bits))
        if self.senders[slot] & bit:
            found.add("two_outcomes", str(line))
        self.senders[slot] |= bit

        deadline = self.setting.deadline_of(slot)
        if t_us > line["deadline_us"]:
            found.add("outcome_after_deadline", str(line))
        moved = all(abs(line["deadline_us"] + ahead - deadline) >= 1 for ahead in self.hosts_ahead_us)
        if moved and not self.wrong_clock.touch(deadline, deadline):
            found.add("deadline_moved", str(line))
        if end == "missed":
            self.missed.append(line)
        if end != "refused":
            self.admitted[slot] = end != "missed" and self.admitted.get(slot, True)
            # The site has refused an unanswered one, and counts no attempt as two refusals.
            found.counts["refused"] += line.get("held_back", False) and not line.get("unanswered")
        # The record has no time for a refused block's samples, but all of a slot's are due within the next.
        elif line["deadline_us"] - t_us < self.setting.deadline_us - SLOT_US:
            self.refused_late[slot] = line
        self.streams.attempt(line)

    def submit(self, line: Line) -> None:
        self.submitted[line["slot"]] = (*self.submitted.get(line["slot"], ()), line["digest"])

    def air(self, line: Line) -> None:
        if line["node"] != self.site:
            self.found.add("aired_by_another_site", str(line))
        if line["slot"] <= self.last_aired:
            self.found.add("aired_twice_or_backwards", str(line))
        self.last_aired = line["slot"]
        self.aired[line["slot"]] = line["digest"]

    def judge_downlink(self) -> None:
        stopped = self.setting.during(self.site, ("kill", "reboot", "pause"), -FAULT_MARGIN_US)
        for slot, digest in self.aired.items():
            if digest not in self.submitted.get(slot, ()):
                self.found.add("aired_wrong_data", f"{self.site} slot {slot}: {digest}")
            if stopped.touch(slot * SLOT_US, slot * SLOT_US):
                self.found.add("aired_while_stopped", f"{self.site} slot {slot}")
        self.found.counts["slots_with_data"] = len(self.submitted)
        self.found.counts["blank"] = len(self.submitted.keys() - self.aired.keys())

    def count_slots(self) -> None:
        """Promise 5 is judged on the slots that it covers."""
        setting, counts = self.setting, self.found.counts
        delay = RigDelay(setting, self.site)
        rig_late = {line["slot"] for line in self.missed if delay.explains(line)}
        rig_behind = Spans(setting.late.get(self.site, []) + held_in_switch(setting, self.site))
        uncovered = Spans((f.start_us, f.end_us + SETTLE_US) for f in setting.faults if beyond_promise_5(f))
        surges = Spans((f.start_us, f.end_us) for f in setting.faults if f.action == "surge")
        for slot, line in self.refused_late.items():
            window = setting.plan_to_deadline(slot)
            if not uncovered.touch(*window) and not rig_behind.touch(*window):
                self.found.add("refused_late", str(line))
        for slot, on_time in self.admitted.items():
            window = setting.plan_to_deadline(slot)
            counts["slots_admitted"] += 1
            counts["slots_on_time"] += on_time
            if not uncovered.touch(*window):
                outcome = "on_time" if on_time else "rig_late" if slot in rig_late else "missed"
                counts[f"covered_{outcome}"] += 1
                if surges.touch(*window):
                    counts[f"surge_{outcome}"] += 1
                    self.found.surges[surges.start_before(window[1]), outcome] += 1
