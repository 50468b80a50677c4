"""Promises 1 to 4, judged by the records of the sites and applications alone."""

import math
from collections import defaultdict
from collections.abc import Iterable

from .records import Record, first_seq, generation_of

Block = tuple[int, int]
OUTCOMES = ("pass", "fail", "refused", "missed", "error")
CALLS = ("deliver", "in_doubt", "gap", "given_up", "end", "set_aside")


def synced_and_later_calls(records: Iterable[Record]) -> list[Record]:
    """Without those that the application had lost at a start, which the pool must make again."""
    calls: list[Record] = []
    for record in records:
        if record.kind == "start":
            del calls[record.value :]
        elif record.kind in CALLS:
            calls.append(record)
    return calls


class Ledger:
    def __init__(self, applications: list[list[Record]], sites: list[list[Record]]) -> None:
        """Read the applications' records first: each call's cause is then among the sites'."""
        self.acked: dict[Block, Record] = {}
        self.delivered: dict[Block, Record] = {}
        self.gaps: list[Record] = []
        # PDUs that had no indication when their run call returned.
        self.unanswered: list[Record] = []
        self._breaches: dict[str, list[Record]] = defaultdict(list)
        self._sent: dict[Block, set[int]] = defaultdict(set)
        self._acked_digests: dict[Block, set[int]] = defaultdict(set)
        # A site may be killed between saving an ACK and telling its MAC.
        self._perhaps_acked: set[Block] = set()
        self._cursors: dict[int, int] = defaultdict(int)
        self._aside: dict[tuple[int, int], int] = {}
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
                self._perhaps_acked |= {(plan.place, plan.seq) for plan in open_pdus.values()}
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
                    self._acked_digests[block].add(plan.value)
                    if (*block, plan.value) not in received:
                        self._breaches["2: an ACK of a block that was never received"].append(record)
        self._perhaps_acked |= {(plan.place, plan.seq) for plan in open_pdus.values()}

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
        block = (call.place, call.seq)
        user = (call.place, generation_of(call.seq) - (call.kind == "end"))
        cursor = self._aside.get(user, self._cursors[call.place])
        if call.seq <= cursor if call.kind == "end" else call.seq != cursor:
            self._breaches["3: a call is not at its user's cursor"].append(call)
        following = call.seq if call.kind == "end" else call.value
        if call.kind in ("deliver", "in_doubt"):
            following = call.seq + 1
            self._read_delivery(call, block)
        elif call.kind == "gap":
            self.gaps.append(call)

        if call.kind == "set_aside":
            self._aside[user], self._cursors[call.place] = call.seq, following
        elif user not in self._aside:
            self._cursors[call.place] = following
        elif call.kind == "end":
            del self._aside[user]
        else:
            self._aside[user] = following

    def _read_delivery(self, call: Record, block: Block) -> None:
        if self.delivered.setdefault(block, call) is not call:
            self._breaches["1: a block comes twice"].append(call)
        if call.value not in self._sent[block] or self._acked_digests[block] - {call.value}:
            self._breaches["1: a block comes with other bytes than were sent and acknowledged"].append(call)
        if call.kind == "deliver" and block not in self.acked and block not in self._perhaps_acked:
            self._breaches["1: a block comes with no ACK, and not as in doubt"].append(call)

    def missing(self, before: float = math.inf) -> list[Record]:
        """The ACKs, before that time, of blocks that the application lacks."""
        return [ack for block, ack in self.acked.items() if block not in self.delivered and ack.time < before]

    def is_named(self, ack: Record) -> bool:
        return any(gap.place == ack.place and gap.seq <= ack.seq < gap.value for gap in self.gaps)

    def is_passed(self, ack: Record) -> bool:
        """Whether its user's cursor is beyond it, so that it can never come."""
        return ack.seq < self._aside.get((ack.place, generation_of(ack.seq)), self._cursors[ack.place])

    def waiting(self, before: float = math.inf) -> list[Record]:
        return [ack for ack in self.missing(before) if not self.is_passed(ack)]

    def open_ended_gaps(self) -> list[Record]:
        """Those of unknown length."""
        return [gap for gap in self.gaps if gap.value + 1 == first_seq(generation_of(gap.value) + 1)]

    def breaches(self, named_loss_from: float = math.inf) -> list[str]:
        """Blocks that were acknowledged from that time on may be lost, if a gap names them."""
        found = defaultdict(list, {what: list(records) for what, records in self._breaches.items()})
        for ack in self.missing():
            if not self.is_passed(ack):
                found["2: an acknowledged block has not come"].append(ack)
            elif not self.is_named(ack):
                found["2: an acknowledged block is lost in silence"].append(ack)
            elif ack.time < named_loss_from:
                found["2: an acknowledged block is lost in a gap"].append(ack)
        return [f"promise {what}: {len(all_)} times, first {all_[0]}" for what, all_ in found.items()]
