#!/usr/bin/env python3
"""One node's host, as an operator handles it. For a drill on separate machines, run this on each.

Example: tests/audit/host.py start pool server-0 --memory /run/drill --disk /srv --keys keys --lose state
"""

import argparse
import json
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import audit
import record

DEFAULT_WITNESS = audit.DEFAULT_PROGRAM.parent / "tests" / "audit" / "witness" / "witness"
# What a host does not find again when it starts. With `old` it finds its last backup in their place, and
# with `snapshot` that of its history too, and in the very same state file, so that nothing shows its age.
LOSSES = ("nothing", "state", "disk", "old", "snapshot")
RESTORES = LOSSES[3:]
PATIENCE_S = 60


class Failure(Exception):
    pass


@dataclass(frozen=True)
class Rig:
    program: Path
    witness: Path
    pool: Path  # from `ranpool configure`; it gets the histories, and must outlast every fault
    memory: Path
    disk: Path
    keys: Path | None = None
    sync_ms: int = 10

    def number(self, file: str, key: str) -> float:
        match = re.search(rf"^{key}: (\S+)$", (self.pool / file).read_text(), re.MULTILINE)
        assert match is not None
        return int(match[1]) if match[1].isdigit() else float(match[1])

    def air_us(self) -> float:
        wall_ns = time.time_ns() - self.number("network.yaml", "epoch_ns")
        return wall_ns / 1000 / self.number("network.yaml", "time_scale")

    def folder(self, name: str) -> Path:
        (self.pool / name).mkdir(exist_ok=True)
        return self.pool / name


class Host:
    def __init__(self, rig: Rig, node: str) -> None:
        self.rig, self.node = rig, node
        self.kind, *self.index = node.split("-")
        self.state, self.disk = rig.memory / node, rig.disk / node
        self.spool = self.disk / node
        self.backup = rig.memory / "backups" / node
        self.wrecks = rig.memory / "wrecks" / node
        self.log = rig.folder("logs") / node
        self.process: subprocess.Popen[bytes] | None = None
        self.logged_before = 0
        for folder in (self.state, self.disk, self.wrecks):
            folder.mkdir(parents=True, exist_ok=True)

    def command(self) -> list[str]:
        rig = self.rig
        keys = [rig.keys] if rig.keys else []
        words: list[object]
        if self.kind == "upper":
            seed = rig.number("scenario.yaml", "seed")
            words = [rig.witness, "run", rig.pool, self.disk / "ledger", seed, rig.sync_ms, self.state, *keys]
        else:
            words = [rig.program, self.kind, rig.pool, *self.index, "--state", self.state]
            words += ["--spool", self.disk] if self.kind == "server" else []
            words += ["--keys", *keys] if keys else []
        return [str(word) for word in words]

    def note(self, action: str, start_us: float) -> None:
        """What was really done, which no node is asked about."""
        with (self.rig.folder("deeds") / self.node).open("a") as deeds:
            print(
                json.dumps(record.Fault(action, self.node, start_us, self.rig.air_us())._asdict()), file=deeds
            )

    def back_up(self) -> None:
        taken_us = self.rig.air_us()
        shutil.rmtree(self.backup, ignore_errors=True)
        self.backup.mkdir(parents=True)
        (self.backup / "time").write_text(str(taken_us))
        shutil.copytree(self.state, self.backup / "state")
        if self.spool.exists():
            shutil.copytree(self.spool, self.backup / "spool")
        (self.backup / "history").mkdir()
        for piece in self.history():
            shutil.copy(piece, self.backup / "history")

    def history(self) -> list[Path]:
        return [path for path in self.rig.folder("history").iterdir() if path.name.split(".")[0] == self.node]

    def restore(self, history_too: bool) -> None:
        shutil.copytree(self.backup / "state", self.state, dirs_exist_ok=True)
        if (self.backup / "spool").exists():
            shutil.copytree(self.backup / "spool", self.spool)
        if history_too:
            aside = self.wrecks / f"history-{time.time_ns()}"
            (aside / "history").mkdir(parents=True)
            shutil.copy(self.rig.pool / "scenario.yaml", aside)
            for piece in self.history():
                shutil.move(piece, aside / "history")
            shutil.copytree(self.backup / "history", self.rig.pool / "history", dirs_exist_ok=True)
            self.note("rollback", self.rig.air_us())
        self.note("restore", float((self.backup / "time").read_text()))

    def set_state_aside(self, keep_file: bool) -> None:
        """A node trusts no copy of its state file, so a wreck has the file itself, and what it then held."""
        wreck = self.wrecks / f"state-{time.time_ns()}"
        if keep_file:
            shutil.copytree(self.state, wreck, copy_function=os.link)
            shutil.copytree(self.state, wreck / "held")
        else:
            self.state.rename(wreck)

    def start(self, lose: str = "nothing", stopped_us: float = math.inf) -> None:
        """The application's ledger is never lost: the pool may forget what that has synced."""
        if lose != "nothing":
            self.set_state_aside(keep_file=lose == "snapshot")
            if lose != "state":
                shutil.rmtree(self.spool, ignore_errors=True)
                # As its operator says that the disk is gone for good. Until then users wait for it.
                (self.rig.pool / f"{self.node}.spools").unlink(missing_ok=True)
            if lose in RESTORES:
                self.restore(history_too=lose == "snapshot")
            self.state.mkdir(exist_ok=True)
        if self.log.exists():
            self.note("kill" if lose == "nothing" else "reboot", stopped_us)
        with self.log.open("ab") as log:
            self.logged_before = log.tell()
            self.process = subprocess.Popen(self.command(), stdout=log, stderr=log)

    def wait_until_up(self) -> None:
        end = time.monotonic() + PATIENCE_S
        while b" is up " not in self.log.read_bytes()[self.logged_before :]:
            if time.monotonic() > end:
                raise Failure(f"{self.node} did not start:\n{self.log.read_text()[-1000:]}")
            time.sleep(0.01)

    def send(self, number: signal.Signals) -> None:
        assert self.process is not None
        if (status := self.process.poll()) is not None:
            raise Failure(f"{self.node} ended by itself, with {status}:\n{self.log.read_text()[-1000:]}")
        self.process.send_signal(number)

    def reap(self) -> int:
        assert self.process is not None
        status, self.process = self.process.wait(PATIENCE_S), None
        return status

    def salvage(self, first_port: int) -> None:
        """What a host lost had its node's last records, and the audit needs those most of all."""
        # Newest first, since several may share one file.
        for wreck in sorted(self.wrecks.iterdir(), reverse=True) if self.kind != "switch" else ():
            if (wreck / "held").exists():
                shutil.copytree(wreck / "held", wreck, dirs_exist_ok=True)
            lines = self.wake(wreck, first_port) if wreck.name.startswith("state") else self.lines(wreck)
            (self.rig.folder("salvaged") / f"{self.node}.{wreck.name.split('-')[1]}").write_bytes(
                b"".join(lines)
            )
            shutil.rmtree(wreck)

    def lines(self, folder: Path) -> list[bytes]:
        return [
            line for batch in record.batches(self.rig.program, folder, "--node", self.node) for line in batch
        ]

    def wake(self, state: Path, first_port: int) -> list[bytes]:
        """Starts the node once more, alone and at another address, so that it writes out its records."""
        program, pool = self.rig.program, state / "pool"
        epoch_s = str(int(self.rig.number("network.yaml", "epoch_ns")) // 10**9)
        configure: list[str | Path] = [
            program,
            "configure",
            self.rig.pool / "scenario.yaml",
            "--out",
            pool,
            "--start-at",
            epoch_s,
        ]
        # A history leaves room for every spool on its host, and here all servers are on one.
        configure += ["--first-port", str(first_port), "--set", "spool.mb=1"]
        shutil.rmtree(pool, ignore_errors=True)
        subprocess.run(configure, check=True, capture_output=True)
        command: list[str | Path] = [program, self.kind, pool, *self.index, "--state", state, "--no-metrics"]
        with subprocess.Popen(command, stderr=subprocess.PIPE) as process:
            end = time.monotonic() + PATIENCE_S
            while not (pool / "history" / self.node).exists() and process.poll() is None:
                if time.monotonic() > end:
                    break
                time.sleep(0.02)
            process.terminate()
            log = process.communicate()[1]
        if not (pool / "history" / self.node).exists():
            raise Failure(f"{self.node} wrote no history from {state}: {log.decode()}")
        lines = self.lines(pool)
        return lines[: max(index for index, line in enumerate(lines) if b'"ev":"start"' in line)]


def add_programs(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--witness", type=audit.absolute, default=DEFAULT_WITNESS, help="the application")
    parser.add_argument("--sync-ms", type=int, default=Rig.sync_ms, help="it syncs this often, on the wall")
    parser.add_argument("--first-port", type=int, default=19000)


def main() -> int:
    parser = audit.common_options(__doc__)
    add_programs(parser)
    parser.add_argument("action", choices=("start", "back-up", "salvage"), help="salvage once it is stopped")
    parser.add_argument("pool", type=audit.absolute)
    parser.add_argument("node")
    parser.add_argument("--memory", type=audit.absolute, required=True, help="a folder for its state")
    parser.add_argument("--disk", type=audit.absolute, required=True, help="one for its spool or ledger")
    parser.add_argument("--keys", type=audit.absolute)
    parser.add_argument("--lose", choices=LOSSES, default="nothing")
    given = parser.parse_args()
    rig = Rig(given.program, given.witness, given.pool, given.memory, given.disk, given.keys, given.sync_ms)
    host = Host(rig, given.node)
    if given.action == "start":
        host.start(given.lose)
    elif given.action == "back-up":
        host.back_up()
    else:
        host.salvage(given.first_port)
    return 0


if __name__ == "__main__":
    sys.exit(main())
