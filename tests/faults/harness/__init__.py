"""The harness for fault tests on real processes. See README.md."""

from .case import FaultTest, open_bug, stretched
from .host import Host
from .judge import Ledger
from .node import Node
from .pool import Pool
from .records import IN_DOUBT, MAY_REPEAT, Record, count_of, first_seq, generation_of
from .system import PROGRAM, TIME_SCALE, HarnessError, Ran, edit, now, ranpool, run

__all__ = [
    "IN_DOUBT",
    "MAY_REPEAT",
    "PROGRAM",
    "TIME_SCALE",
    "FaultTest",
    "HarnessError",
    "Host",
    "Ledger",
    "Node",
    "Pool",
    "Ran",
    "Record",
    "count_of",
    "edit",
    "first_seq",
    "generation_of",
    "now",
    "open_bug",
    "ranpool",
    "run",
    "stretched",
]
