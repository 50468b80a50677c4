#!/usr/bin/env python3
"""Starts a pool by hand around an outside application, and kills, empties and restores its hosts under load.

What the devices saw acknowledged is then compared with what the application has on its disk.
Example: unshare -rm tests/audit/drill.py --seed 1 --small-disks --out runs/drill
"""

import argparse
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any

import audit
import episodes
import host
import testimony
from episodes import UPPER, Blow
from findings import Findings
from host import Failure, Host, Rig

START_IN_S = 2
ROOMY_BYTES = 8 << 30
Step = tuple[float, Callable[[], object]]


def resize(disk: Path, size: int) -> bool:
    command = ["mount", "--options-source=disable", "-o", f"remount,size={size}", "disk", str(disk)]
    return subprocess.run(command, capture_output=True).returncode == 0


def fill(disk: Path) -> None:
    """A tmpfs does not shrink below what its node has written meanwhile."""
    if not any(resize(disk, shutil.disk_usage(disk).used + 16**power) for power in range(3, 7)):
        raise Failure(f"{disk} could not be made full")


class Drill:
    def __init__(self, rig: Rig, nodes: Sequence[str], every_us: float) -> None:
        self.rig, self.every_us = rig, every_us
        self.hosts = {node: Host(rig, node) for node in nodes}
        self.sites = [one for one in self.hosts.values() if one.kind == "site"]
        self.delay_us = 0.0  # of the episode, whose steps must keep their distance on a busy machine
        self.began_us: dict[Blow, float] = {}
        self.watchers = ThreadPoolExecutor(len(nodes))
        self.exits_us: dict[Blow, Future[float]] = {}

    def exit_us(self, process: int) -> float:
        with suppress(ChildProcessError):  # It has just been reaped.
            os.waitid(os.P_PID, process, os.WEXITED | os.WNOWAIT)
        return self.rig.air_us()

    def begin(self, blow: Blow) -> None:
        victim = self.hosts[blow.node]
        if blow.how == "fill":
            fill(victim.disk)
        else:
            victim.send({"kill": signal.SIGKILL, "term": signal.SIGTERM, "pause": signal.SIGSTOP}[blow.how])
        self.began_us[blow] = self.rig.air_us()
        # A server that is asked to stop serves on while there is traffic, and its copies count till then.
        if blow.how == "term" and victim.kind == "server" and victim.process:
            self.exits_us[blow] = self.watchers.submit(self.exit_us, victim.process.pid)

    def end(self, blow: Blow) -> None:
        victim = self.hosts[blow.node]
        if blow.how == "fill":
            resize(victim.disk, ROOMY_BYTES)
            victim.note("full_disk", self.began_us[blow])
        elif blow.how == "pause":
            victim.note("pause", self.began_us[blow])
            victim.send(signal.SIGCONT)
        else:
            if (status := victim.reap()) != 0 and blow.how == "term":
                raise Failure(f"{blow.node} ended with {status} when it was asked to stop")
            exited = self.exits_us.pop(blow, None)
            victim.start(blow.lose, exited.result() if exited else self.began_us[blow])

    def back_up(self, node: str) -> None:
        """A copy of a running node's files would be torn, as no crash leaves them."""
        pause = Blow(node, "pause", 0, 0)
        self.begin(pause)
        self.hosts[node].back_up()
        self.end(pause)
        self.delay_us += self.rig.air_us() - self.began_us[pause]

    def play(self, episode: int, blows: Sequence[Blow]) -> None:
        steps: list[Step] = [
            (blow.backup, partial(self.back_up, blow.node)) for blow in blows if blow.lose in host.RESTORES
        ]
        for blow in blows:
            steps += [(blow.start, partial(self.begin, blow)), (blow.end, partial(self.end, blow))]
        self.delay_us = max(0, self.rig.air_us() - episode * self.every_us)
        for share, step in sorted(steps, key=lambda step: step[0]):
            self.wait_until((episode + share) * self.every_us + self.delay_us)
            step()
        # On a busy machine a node is slow to start.
        restarted = [self.hosts[blow.node] for blow in blows if blow.how in ("kill", "term")]
        for one in restarted:
            one.wait_until_up()
        rest_us = (0.3 if restarted else 0.1) * self.every_us
        self.wait_until(max((episode + 1) * self.every_us, self.rig.air_us() + rest_us))
        self.wait_until_recovered()

    def has_recovered(self) -> bool:
        with suppress(ConnectionError):  # A node is still starting.
            return self.metric("sites_serving") == len(self.sites) and not self.metric(
                "joining|orphaned_users"
            )
        return False

    def wait_until_recovered(self) -> None:
        """Until a rebooted site's old users have ended, only servers may have their blocks.

        The next episode may empty all of those, and so take the last copy.
        """
        end = time.monotonic() + host.PATIENCE_S
        while not self.has_recovered():
            if time.monotonic() > end:
                raise Failure(f"the pool has not recovered:\n{self.hosts[UPPER].log.read_text()[-1000:]}")
            time.sleep(0.05)

    def wait_until(self, air_us: float) -> None:
        time.sleep(max(0, (air_us - self.rig.air_us()) * self.rig.number("network.yaml", "time_scale") / 1e6))

    def metric(self, name: str) -> float:
        total = 0.0
        ports = re.findall(r"(\w+-\d+): 127.0.0.1:(\d+)", (self.rig.pool / "network.yaml").read_text())
        for port in {port for node, port in ports if self.hosts[node].process}:
            connection = http.client.HTTPConnection("127.0.0.1", int(port), timeout=host.PATIENCE_S)
            connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
            connection.close()
            total += sum(map(float, re.findall(rf"^ranpool_(?:{name}){{.*}} (\S+)$", text, re.MULTILINE)))
        return total

    def drain(self) -> None:
        """Ends the traffic. Whatever is still missing after the wait is for the audit to find."""
        self.wait_until(self.rig.air_us() + 0.2 * self.every_us)
        self.stop(signal.SIGTERM, self.sites)
        end, last = time.monotonic() + host.PATIENCE_S, -1.0
        while time.monotonic() < end:
            with suppress(ConnectionError):  # A node is still starting.
                work = self.metric("acked_total|failed_total|refused_total|missed_total|users_ended_total")
                if work == last and self.metric("held_blocks|kept_bytes|unsynced_blocks|orphaned_users") == 0:
                    return
                last = work
            time.sleep(1)
        print(f"The pool did not come to rest within {host.PATIENCE_S} s.")

    def stop(self, number: signal.Signals, hosts: Sequence[Host] = ()) -> None:
        running = [one for one in hosts or self.hosts.values() if one.process]
        for one in running:
            assert one.process is not None
            one.process.send_signal(number)
        for one in running:
            if (status := one.reap()) != 0 and number == signal.SIGTERM:
                raise Failure(f"{one.node} ended with {status}:\n{one.log.read_text()[-1000:]}")


def configure(options: argparse.Namespace, played: Sequence[list[Any]], every_s: float) -> None:
    """`played` has each episode's scenario events."""
    events = [
        event | {"at_s": (n + event["at_s"]) * every_s, "for_s": event["for_s"] * every_s}
        for n, its_events in enumerate(played)
        for event in its_events
    ]
    settings = [
        f"seed={options.seed}",
        f"sites={options.sites}",
        f"pool={{servers: {options.servers}, cores_per_server: 1, uppers: 1}}",
        f"time_scale={options.time_scale}",
        # The traffic ends when the sites are stopped. A pool that runs forever records no downlink digests.
        "duration_s=86400",
        f"traffic.user_stay_s={4 * every_s}",
        f"events={json.dumps(events)}",
        *options.set,
    ]
    command = [options.program, "configure", "small", "--out", options.out / "pool"]
    command += ["--first-port", str(options.first_port), "--start-at", str(int(time.time()) + START_IN_S)]
    subprocess.run([*command, *(f"--set={one}" for one in settings)], check=True, stdout=subprocess.DEVNULL)


def run(options: argparse.Namespace) -> Findings:
    servers = [f"server-{n}" for n in range(options.servers)]
    sites = [f"site-{n}" for n in range(options.sites)]
    kinds = options.kind or [*episodes.USUAL, *(["full-disks"] if options.small_disks else [])]
    drawn = episodes.Episodes(options.seed, servers, sites).draw(kinds, options.episodes or len(kinds))
    if options.keep_histories:
        drawn = [(kind, [blow.with_history_kept() for blow in blows]) for kind, blows in drawn]
    every_s = options.every / options.time_scale
    configure(options, [episodes.scenario_events(kind, servers, sites) for kind, _ in drawn], every_s)
    with ExitStack() as stack:
        memory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        pool, disk = options.out / "pool", options.out / "disks"
        rig = Rig(options.program, options.witness, pool, memory, disk, sync_ms=options.sync_ms)
        drill = Drill(rig, ["switch", UPPER, *servers, *sites], every_s * 1e6)
        for node in (UPPER, *servers) if options.small_disks else ():
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={ROOMY_BYTES}", "disk", disk / node], check=True
            )
            stack.callback(subprocess.check_call, ["umount", disk / node])
        stack.callback(drill.stop, signal.SIGKILL)
        for one in drill.hosts.values():
            one.start()
        subprocess.run([options.program, "pool", "init", pool], check=True, stdout=subprocess.DEVNULL)
        for episode, (kind, blows) in enumerate(drawn):
            told = ", ".join(f"{blow.how} {blow.node} ({blow.lose} lost)" for blow in blows)
            print(f"{episode * every_s:.3f} s, {kind}: {told}", flush=True)
            drill.play(episode, blows)
        drill.drain()
        drill.stop(signal.SIGTERM)
        with ThreadPoolExecutor() as threads:
            list(threads.map(partial(Host.salvage, first_port=options.first_port), drill.hosts.values()))
        found = testimony.judge(
            rig.program, rig.witness, disk / UPPER / "ledger", [pool], options.out / "run"
        )
    return found


def parser() -> argparse.ArgumentParser:
    options = audit.common_options(__doc__)
    host.add_programs(options)
    options.add_argument("--out", type=audit.absolute, required=True, help="a new folder")
    options.add_argument("--seed", type=int, default=1)
    options.add_argument(
        "--kind", action="append", choices=episodes.KINDS, help="default: all that lose nothing"
    )
    options.add_argument("--episodes", type=int, help="default: one of each kind")
    options.add_argument("--every", type=float, default=3, help="wall seconds an episode; default 3")
    options.add_argument("--time-scale", type=float, default=1)
    options.add_argument("--sites", type=int, default=3)
    options.add_argument("--servers", type=int, default=4)
    options.add_argument(
        "--small-disks", action="store_true", help="mounts a tmpfs for each disk, to fill it"
    )
    options.add_argument(
        "--keep-histories", action="store_true", help="restores none, so `ranpool check` is compared"
    )
    options.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as for ranpool run")
    return options


def main() -> int:
    options = parser().parse_args()
    if "full-disks" in (options.kind or ()) and not options.small_disks:
        parser().error("full-disks takes --small-disks")
    try:
        return audit.conclude(testimony.problems(run(options), options.out / "run", options.on_time))
    except (OSError, subprocess.SubprocessError, Failure) as error:
        print(error, getattr(error, "stderr", None) or "", file=sys.stderr)
        return 3


if __name__ == "__main__":
    sys.exit(main())
