"""One node's process, life after life."""

import http.client
import json
import re
import signal
import subprocess
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

from .host import Host
from .judge import synced_and_later_calls
from .records import Record, RecordFile
from .system import ENDS, PROGRAM, ROOT, TIME_SCALE, Word, now, ranpool, spawn

SITE_KNOBS: dict[str, Word] = {
    "load": 0.3,  # the chance that a UE starts a block in a slot
    "sending": -1,  # a bit for each place that may start blocks
    "prbs": 3,
    "mcs": 9,
    "snr_db": 25,
    "breaks_mcs": 0,  # it starts with this MCS in the blocks that it has kept
    "counts_rv_up": 0,  # its rv_index goes 0, 1, 2, 3
    "processes": 16,  # a UE's unacknowledged blocks
    "fades": 0.05,  # the chance that a transmission is only noise
    "faded": 0,  # a bit for each place of which all are
    "gives_up_after": 0,  # failures; 0 is never
    "any_nack_fails": 0,  # a refusal or a miss counts as one of those
    "resends_by_process": 0,  # the lowest HARQ process first, and not the oldest block
    "radio_slot_s": 0,  # in wall time, for a radio that refuses late slots. With 0 it shows all that it gets
    "radio_epoch_s": 0,  # when that radio's slot 0 began, by CLOCK_MONOTONIC
    "closes_descriptors": 0,  # 0 to 2, before its run call. It then hears no knobs
    "leave": 0,  # the chance that a UE leaves in a slot
    "keeps_ues": 1,  # through a restart, though never through a reboot
    "seq_behind": 0,  # the MAC's mistake: new blocks are numbered this much too low
    "follows": 1,  # it takes other carriers while it runs
    "dies_in": "",  # the call that would record this: an outcome, `ue_ended` or `air`
    "pauses_in": "",  # the same, once, until it is resumed
}
APPLICATION_KNOBS: dict[str, Word] = {
    "sync_slots": 4,  # between syncs; 0 stalls them
    "shared": "",  # a folder: it is then the library's DurableApplication, with a log there for each site
    "follows": 1,  # it takes other sites and carriers while it runs
    "most_entries": 65536,
    "work_us": 0,  # wall time that it spends on each delivered block
    "downlink": 1,  # a block in each slot, for the places in turn
    "blank_slots": 0,  # it asks to be told of them, from its next start on
}


class Node:
    def __init__(self, name: str, host: Host, port: int, is_rig: bool, label: str = "") -> None:
        """`label` tells a replacement from the node whose name it has."""
        self.name, self.host, self.port, self.label = name, host, port, label or name
        self.kind, _, self.index = name.partition("-")
        self.is_program = is_rig or self.kind == "server"
        self.knobs = {} if self.is_program else dict(SITE_KNOBS if self.kind == "site" else APPLICATION_KNOBS)
        self.decoder_knobs: dict[str, Word] = {}
        # A test may change these before a start.
        self.folder, self.state, self.keys = host.folder, host.memory, ROOT / "keys"
        self.options: list[Word] = []
        self.wrapper: list[Word] = []
        self.other_command: list[Word] = []
        # Set this where a refusal, or stopping by itself, keeps the promise.
        self.may_exit = False
        # An application's storage. Lines `cursor PLACE SEQ` in it are imported at the next start.
        self.ledgers = host.disk / f"{name}.ledgers"
        # The one whose storage it shares, and so whose calls come before its own.
        self.predecessor: Node | None = None
        self.record = RecordFile(ROOT / f"{self.label}.record")
        self.log_file = ROOT / f"{self.label}.log"
        self.log_file.touch()
        self.process: subprocess.Popen[bytes] | None = None
        self.is_paused = False
        self.started = 0.0
        self._turns = 0

    def __repr__(self) -> str:
        return self.label

    @property
    def address(self) -> str:
        """As `ranpool pool add` takes it."""
        return f"{self.host.address}:{self.port}"

    @property
    def spool(self) -> Path:
        return self.folder / "spool"

    def use_own_decoder(self, slow_us: float = 0) -> None:
        """For a server. A code block takes this much more air time."""
        self.decoder_knobs = {"wall_us": slow_us * TIME_SCALE, "fault": ROOT / self.label}

    def break_decoder(self, throws: bool = False) -> None:
        """Its own then fails every code block, or throws."""
        (ROOT / f"{self.label}.{'throws' if throws else 'fails'}").touch()

    def command(self) -> list[Word]:
        if self.other_command:
            return self.other_command
        if self.is_program and not self.decoder_knobs:
            return [PROGRAM, self.kind, self.folder, self.index, "--keys", self.keys, "--state", self.state]
        knobs = self.knobs | {
            "folder": self.folder,
            "index": self.index,
            "keys": self.keys,
            "state": self.state,
        }
        knobs |= self.decoder_knobs | {"record": self.record.path, "ledgers": self.ledgers}
        knobs |= {"ues": self.host.memory / f"{self.name}.ues"}
        program = ENDS / ("faults_application" if self.kind == "upper" else f"faults_{self.kind}")
        return [program, *(f"{knob}={value}" for knob, value in knobs.items())]

    def start(self) -> None:
        self.started = now()
        self.process = spawn(
            [*self.host.prefix(), *self.wrapper, *self.command(), *self.options], self.log_file, {}
        )

    def send(self, number: signal.Signals) -> None:
        if self.process:
            self.process.send_signal(number)
        self.is_paused = number == signal.SIGSTOP

    def reap(self) -> int | None:
        """Waits for its end, and returns its exit status."""
        process, self.process = self.process, None
        if not process:
            return None
        process.communicate()
        return process.returncode

    @property
    def status(self) -> int | None:
        """If it has ended by itself."""
        return self.process.poll() if self.process else None

    @property
    def is_running(self) -> bool:
        return self.process is not None and self.status is None

    def turn(self, **knobs: Word) -> None:
        """For this life from its next slot on, and for later ones."""
        if unknown := knobs.keys() - self.knobs.keys():
            raise KeyError(f"{self} has no knob {unknown}")
        self.knobs |= knobs
        if self.is_running and self.process and self.process.stdin:
            self._turns += 1
            words = [f"{knob}={value}\n" for knob, value in (knobs | {"turn": self._turns}).items()]
            with suppress(BrokenPipeError):  # it has just ended
                self.process.stdin.write("".join(words).encode())

    def is_starting(self) -> bool:
        """Whether its record still lacks this life."""
        return self.is_running and not self.is_program and not self.records("start", since=self.started)

    def has_turned(self) -> bool:
        """Whether this life has read the knobs that it was last sent."""
        return any(record.value == self._turns for record in self.records("turned"))

    def has_synced(self, calls: int) -> bool:
        return self.records("start", "synced")[-1].value >= calls

    def has_sent_all(self) -> bool:
        """Whether no block that this life of a site has planned waits for its ACK."""
        return not self.open_blocks()

    def open_blocks(self) -> set[tuple[int, int]]:
        blocks: set[tuple[int, int]] = set()
        for record in self.record.read():
            if record.kind == "start":
                blocks.clear()
            elif record.kind == "plan":
                blocks.add((record.place, record.seq))
            elif record.kind in ("pass", "error", "gave_up"):
                blocks.discard((record.place, record.seq))
            elif record.kind in ("left", "ue_ended"):
                blocks = {block for block in blocks if block[0] != record.place}
        return blocks

    def as_cursors(self, too_high_by: int = 0) -> str:
        """This application's storage as a release that kept cursors would have left it."""
        calls = int(re.findall(r"calls (\d+)", self.ledgers.read_text())[0])
        synced = synced_and_later_calls(self.storage_records())[:calls]
        cursors = {call.place: call.seq + 1 + too_high_by for call in synced}
        return f"calls {calls}\n" + "".join(f"cursor {place} {seq}\n" for place, seq in cursors.items())

    def storage_records(self) -> list[Record]:
        """Of all that have written to this application's storage."""
        return (self.predecessor.storage_records() if self.predecessor else []) + self.record.read()

    def records(self, *kinds: str, since: float = 0) -> list[Record]:
        return [record for record in self.record.read() if record.kind in kinds and record.time >= since]

    def count(self, *kinds: str, since: float = 0) -> int:
        return len(self.records(*kinds, since=since))

    def history(self, event: str, *options: Word) -> list[dict[str, Any]]:
        """The pool's own, where the folder has its scenario."""
        lines = ranpool(
            "history", self.folder, "--node", self.name, *options, check=False
        ).output.splitlines()
        return [json.loads(line) for line in lines if f'"ev":"{event}"' in line]

    def log(self) -> str:
        """Of all its lives."""
        return self.log_file.read_text(errors="replace")

    def get(self, path: str) -> tuple[int, str]:
        """A page's status and text. Raises OSError while it does not answer."""
        connection = http.client.HTTPConnection(self.host.address, self.port, timeout=10)
        try:
            with self.host.inside():
                connection.connect()
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()
        except http.client.HTTPException as error:
            raise ConnectionError(f"{self}: {error!r}") from error
        finally:
            connection.close()

    def metrics(self) -> dict[str, float]:
        """By name without `ranpool_`, summed over labels. Raises OSError while it does not answer."""
        _, text = self.get("/metrics")
        sums: dict[str, float] = defaultdict(float)
        for name, value in re.findall(r"^ranpool_(\w+)(?:\{.*\})? (\S+)$", text, re.MULTILINE):
            sums[name] += float(value)
        if not sums:
            raise ConnectionError(f"{self} listens, and has no metrics yet")
        return dict(sums)

    def metric(self, name: str) -> float:
        """Also raises OSError while the page lacks it, since a node that starts adds its parts in turn."""
        if name not in (metrics := self.metrics()):
            raise ConnectionError(f"{self} has no metric {name}")
        return metrics[name]
