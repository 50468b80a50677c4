"""Whether the rig spoiled a missed attempt, by holding up its own step for longer than the pool can spare."""

from bisect import bisect_left
from collections.abc import Iterable

from record import SLOT_US, Line, Setting

COPY_US = 40
# The shares of the time to admit and of the time to decode that are left when the second server steps in.
STANDBY_SHARE, PARTNER_SHARE = 0.24, 0.35


def held_in_switch(setting: Setting, site: str) -> list[tuple[float, float]]:
    return setting.late.get("switch", []) + setting.late.get(f"switch/{site}", [])


class Delays:
    """One node's delays. Those that only meet stay apart, since they are of different steps."""

    def __init__(self, spans: Iterable[tuple[float, float]]) -> None:
        self.starts: list[float] = []
        self.ends: list[float] = []
        for start, end in sorted(spans):
            if self.ends and start < self.ends[-1]:
                self.ends[-1] = max(self.ends[-1], end)
            else:
                self.starts.append(start)
                self.ends.append(end)

    def time_in(self, start: float, end: float) -> float:
        met = range(bisect_left(self.ends, start), bisect_left(self.starts, end))
        return sum(max(min(self.ends[i], end) - max(self.starts[i], start), 0) for i in met)

    def one_covers(self, start: float, end: float) -> bool:
        index = bisect_left(self.ends, end)
        return index < len(self.starts) and self.starts[index] <= start

    def departure(self, turn: float) -> float:
        """When a turn's datagrams had left. Its work may have been late, and then its sending."""
        first = bisect_left(self.ends, turn)
        for i in range(first, min(first + 2, len(self.starts))):
            if self.starts[i] <= turn:
                turn = self.ends[i]
        return turn


class RigDelay:
    def __init__(self, setting: Setting, site: str) -> None:
        self.setting = setting
        self.site, self.switch = Delays(setting.late.get(site, [])), Delays(held_in_switch(setting, site))

    def lost(self, *, begins: float, due: float, turn: float, ends: float) -> float:
        left = min(self.site.departure(turn), ends)
        # While the site still has the datagrams, both nodes may be in one stall of their host.
        before = max(self.site.time_in(due, left), self.switch.time_in(begins, left))
        return before + self.switch.time_in(left, ends)

    def explains(self, attempt: Line) -> bool:
        setting, fibre = self.setting, self.setting.fibre_us
        deadline = attempt["deadline_us"]
        slot_end = deadline - setting.deadline_us
        if attempt["server"].startswith("server"):
            ends, answer_leaves = deadline, deadline - fibre - COPY_US
            due = slot_end + SLOT_US
            spare = PARTNER_SHARE * (answer_leaves - due - fibre)
            due += attempt.get("stretch_us", 0)
            turn = min(attempt.get("sent_us", deadline), answer_leaves - fibre)
            lost = self.lost(begins=slot_end, due=due, turn=turn, ends=ends)
        else:
            ends, answer_leaves = slot_end, slot_end - fibre
            due = slot_end - (setting.plan_lead_slots + 1) * SLOT_US
            spare = STANDBY_SHARE * (answer_leaves - due - fibre)
            lost = self.lost(begins=due, due=due, turn=due, ends=ends)
        # A site that sleeps through the second server's turn may close the slot with its answer unread.
        return lost > max(spare, 0) or self.site.one_covers(answer_leaves - spare, ends)
