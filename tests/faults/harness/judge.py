"""Promises 1 to 4, judged by the records of the sites and applications alone."""

import math
from collections import defaultdict
from collections.abc import Iterable

from .records import IN_DOUBT, MAY_REPEAT, Record, count_of, generation_of

Block = tuple[int, int]
User = tuple[int, int]
OUTCOMES = ("pass", "fail", "refused", "missed", "error")
CALLS = ("deliver", "in_doubt", "recovered", "gap", "given_up", "end")


def synced_and_later_calls(records: Iterable[Record]) -> list[Record]:
    """Without those that the application had lost at a start, which the pool must make again."""
    calls: list[Record] = []
    for record in records:
        if record.kind == "start":
            del calls[record.value :]
        elif record.kind in CALLS:
            calls.append(record)
    return calls


def shared_calls(nodes: Iterable[list[Record]]) -> list[Record]:
    """Of applications that share their storage. Several may have taken a call, and must agree on it."""
    calls: dict[tuple[int, int], Record] = {}
    for records in nodes:
        name = (-1, -1)
        for record in records:
            if record.kind == "number":
                name = record.place, record.value
            elif record.kind in CALLS:
                known = calls.setdefault(name, record)
                if known._replace(time=0) != record._replace(time=0):
                    raise AssertionError(
                        f"site-{name[0]} has two calls of number {name[1]}: {known}; {record}"
                    )
                calls[name] = min(known, record)
    return [calls[name] for name in sorted(calls)]


def user_of(record: Record) -> User:
    return record.place, generation_of(record.seq) - (record.kind == "end")


class Ledger:
    def __init__(self, applications: list[list[Record]], sites: list[list[Record]]) -> None:
        """Read the applications' records first: each call's cause is then among the sites'."""
        self.acked: dict[Block, Record] = {}
        self.delivered: dict[Block, Record] = {}
        self.recovered: list[Record] = []
        self.gaps: list[Record] = []
        # PDUs that had no indication when their run call returned.
        self.unanswered: list[Record] = []
        self._breaches: dict[str, list[Record]] = defaultdict(list)
        self._sent: dict[Block, set[int]] = defaultdict(set)
        # By digest too, since a site that has gone back or been cloned gives a number to other bytes.
        self._acks: dict[tuple[Block, int], Record] = {}
        self._arrived: set[tuple[Block, int]] = set()
        # A site may be killed between saving an ACK and telling its MAC.
        self._perhaps_acked: set[tuple[Block, int]] = set()
        self._cursors: dict[User, int] = defaultdict(int)
        self._ends: dict[User, Record] = {}
        for records in sites:
            self._read_uplink(records)
            self._read_downlink(records)
        for records in applications:
            for call in synced_and_later_calls(records):
                self._read_call(call)

    def _read_uplink(self, records: list[Record]) -> None:
        open_pdus: dict[tuple[int, int], Record] = {}
        received: set[tuple[int, int, int]] = set()
        for record in records:
            block, pdu = (record.place, record.seq), (record.place, record.slot)
            if record.kind == "start":
                self._perhaps_acked |= {((plan.place, plan.seq), plan.value) for plan in open_pdus.values()}
                open_pdus.clear()
            elif record.kind == "returned":
                self.unanswered += open_pdus.values()
            elif record.kind == "plan":
                open_pdus[pdu] = record
            elif record.kind == "receive" and pdu in open_pdus:
                self._sent[block].add(open_pdus[pdu].value)
                received.add((*block, open_pdus[pdu].value))
            elif record.kind in OUTCOMES:
                plan = open_pdus.pop(pdu, None)
                if plan is None or plan.seq != record.seq:
                    self._breaches["1: a second outcome, or one of no PDU"].append(record)
                elif record.kind == "pass":
                    self.acked.setdefault(block, record)
                    self._acks.setdefault((block, plan.value), record)
                    if (*block, plan.value) not in received:
                        self._breaches["2: an ACK of a block that was never received"].append(record)
        self._perhaps_acked |= {((plan.place, plan.seq), plan.value) for plan in open_pdus.values()}

    def _read_downlink(self, records: list[Record]) -> None:
        aired = set()
        for record in records:
            if record.kind != "air":
                continue
            if not record.value:
                self._breaches["4: a wrong slot is aired"].append(record)
            if (record.place, record.slot) in aired:
                self._breaches["4: a slot is aired twice"].append(record)
            aired.add((record.place, record.slot))

    def _read_call(self, call: Record) -> None:
        user = user_of(call)
        if call.kind == "recovered":
            self.recovered.append(call)
            self._read_block(call, bool(call.slot & IN_DOUBT), bool(call.slot & MAY_REPEAT))
            return
        if user in self._ends or (call.kind != "end" and count_of(call.seq) != self._cursors[user]):
            self._breaches["3: a call is not at its user's cursor"].append(call)
        if call.kind == "end":
            self._ends[user] = call
        elif call.kind in ("deliver", "in_doubt"):
            self._cursors[user] = count_of(call.seq) + 1
            self.delivered.setdefault((call.place, call.seq), call)
            self._read_block(call, call.kind == "in_doubt", False)
        else:
            self._cursors[user] = count_of(call.value)
            self.gaps += [call] if call.kind == "gap" else []

    def _read_block(self, call: Record, in_doubt: bool, may_repeat: bool) -> None:
        block = (call.place, call.seq)
        copy = (block, call.value)
        if copy in self._arrived and not may_repeat:
            self._breaches["1: a block comes twice"].append(call)
        self._arrived.add(copy)
        if call.value not in self._sent[block]:
            self._breaches["1: a block comes with other bytes than were sent"].append(call)
        if not in_doubt and copy not in self._acks and copy not in self._perhaps_acked:
            self._breaches["1: a block comes with no ACK, and not as in doubt"].append(call)

    def missing(self, before: float = math.inf) -> list[Record]:
        """The ACKs, before that time, of blocks that the application lacks."""
        return [ack for copy, ack in self._acks.items() if copy not in self._arrived and ack.time < before]

    def late(self) -> list[Record]:
        """The calls by which acknowledged blocks came out of order, or again."""
        return [call for call in self.recovered if ((call.place, call.seq), call.value) in self._acks]

    def is_named(self, ack: Record) -> bool:
        """By a gap, or by an unsettled end before it."""
        end = self._ends.get(user_of(ack))
        if end and not end.value and count_of(ack.seq) >= self._cursors[user_of(ack)]:
            return True
        return any(gap.place == ack.place and gap.seq <= ack.seq < gap.value for gap in self.gaps)

    def is_passed(self, ack: Record) -> bool:
        """Whether its user's stream is beyond it, so that it can only be recovered."""
        return user_of(ack) in self._ends or count_of(ack.seq) < self._cursors[user_of(ack)]

    def waiting(self, before: float = math.inf) -> list[Record]:
        return [ack for ack in self.missing(before) if not self.is_passed(ack)]

    def unsettled_ends(self) -> list[Record]:
        return [end for end in self._ends.values() if not end.value]

    def breaches(
        self, named_loss_from: float = math.inf, may_be_late: bool = False, excused_before: float = 0
    ) -> list[str]:
        """Blocks that were acknowledged from that time on may be lost, if they are named, or be late.

        Those before `excused_before` are ones that the application has itself lost.
        """
        found = defaultdict(list, {what: list(records) for what, records in self._breaches.items()})
        for ack in [ack for ack in self.missing() if ack.time >= excused_before]:
            if not self.is_passed(ack):
                found["2: an acknowledged block has not come"].append(ack)
            elif not self.is_named(ack):
                found["2: an acknowledged block is lost in silence"].append(ack)
            elif ack.time < named_loss_from:
                found["2: an acknowledged block is lost in a gap or an unsettled end"].append(ack)
        for call in [] if may_be_late else self.late():
            if self._acks[(call.place, call.seq), call.value].time < named_loss_from:
                found["3: an acknowledged block comes late"].append(call)
        return [f"promise {what}: {len(all_)} times, first {all_[0]}" for what, all_ in found.items()]
