"""What the site and the application in programs/ write down.

| kind | of | `place`, `seq`, `value`, `slot` |
| start | a site | value: it has kept its UEs |
| plan | a site | a PDU; value: its payload's digest |
| receive, pass, fail, refused, missed, error | a site | a PDU |
| gave_up, left, ue_ended | a site | seq: the block, the UE's next number, the next UE's first |
| air | a site | place: the carrier; value: it was the right slot |
| paused | a site | as the call in which it pauses itself |
| start, synced | an application | value: how many calls it has on its disk |
| deliver, in_doubt | an application | value: the payload's digest |
| recovered | an application | value: the payload's digest; slot: the sum of IN_DOUBT and MAY_REPEAT |
| gap, given_up | an application | value: `next` |
| end | an application | seq: the first of the generation after its user's; value: it is settled |
| number | one that shares storage | place: the site; value: the number of the call that it notes next |
| submit | an application | place: the carrier; value: the block's place; seq: its attached user's first |
| blank | an application | place: the carrier; value: it is certain |
| cell | both | place: a carrier, as it is told of it; value: its PRBs |
| turned, returned | both | it has read its knobs; its run call has returned |
"""

from pathlib import Path
from typing import NamedTuple

from .system import TIME_SCALE

COUNT_BITS = 36
IN_DOUBT, MAY_REPEAT = 1, 2


def generation_of(seq: int) -> int:
    return seq >> COUNT_BITS


def first_seq(generation: int) -> int:
    return generation << COUNT_BITS


def count_of(seq: int) -> int:
    return seq % first_seq(1)


class Record(NamedTuple):
    kind: str
    place: int
    seq: int
    value: int
    slot: int
    time: float  # as `now` gives it

    def __str__(self) -> str:
        return f"{self.kind}: place {self.place}, user {generation_of(self.seq)}, block {count_of(self.seq)}"


class RecordFile:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._records: list[Record] = []
        self._read = 0
        path.touch()

    def read(self) -> list[Record]:
        with self.path.open("rb") as file:
            file.seek(self._read)
            text = file.read().decode()
        whole = text[: text.rfind("\n") + 1]
        self._read += len(whole)
        for line in whole.splitlines():
            # A SIGKILL can end a write between two pages. The next life's first record then shares its line.
            kind, *words = line[max(line.rfind("start "), 0) :].split()
            place, seq, value, slot, ns = map(int, words)
            self._records.append(Record(kind, place, seq, value, slot, ns / 1e9 / TIME_SCALE))
        return self._records
