"""A pool by hand, whose hosts' clocks are stepped as phc2sys or chrony would. Times are air seconds."""

import json
import mmap
import os
import re
import subprocess
import tempfile
import time
import unittest
import urllib.request
from collections.abc import Callable
from pathlib import Path

RANPOOL = os.environ["RANPOOL"]
TIME_SCALE = 20
NODES = ["server-0", "server-1", "server-2", "site-0", "upper-0"]
SCENARIO = f"""
seed: 97402
duration_s: forever
time_scale: {TIME_SCALE}
sites: 3
carriers_per_site: 1
carrier: {{prbs: 51, users: 8}}
pool: {{servers: 3, cores_per_server: 1}}
fronthaul: {{mtu: 1500}}
traffic: {{uplink_load: 0.1, downlink_load: 0.1, small_share: 1}}
"""
STALL_S = 0.1
# What a start takes beyond this is the host's doing, and counts as a stall.
USUAL_START_S = 0.3
PATIENCE_S = 40
BACK_WITHIN = 0.15
MEASURED = 0.3
# With no step, that time has 2,960 ACKs and 1,520 downlink slots.
LEAST_ACKED = 2500
LEAST_AIRED = 1280


def hosts(kind: str) -> str:
    return ",".join(f"127.0.0.{NODES.index(node) + 1}" for node in NODES if node.startswith(kind))


class Steps(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.addCleanup(lambda: self.kill(*self.running))
        (self.folder / "s.yaml").write_text(SCENARIO)
        self.shell("ip link set lo up")
        self.shell(f"cc -O2 -shared -fPIC {Path(__file__).resolve().with_name('host_clock.c')} -o clock.so")
        self.shell(f"{RANPOOL} keygen --out keys --sites 3")
        self.epoch = int(time.time()) + 3
        self.shell(
            f"{RANPOOL} configure s.yaml --out pool --no-switch --start-at {self.epoch} "
            f"--servers {hosts('server')} --sites {hosts('site')} --uppers {hosts('upper')}"
        )
        self.stalled_s = 0.0
        self.starts = dict.fromkeys(NODES, 0)
        self.clocks = {}
        for node in NODES:
            (self.folder / f"{node}.clock").write_bytes(bytes(8))
            with open(self.folder / f"{node}.clock", "r+b") as file:
                self.clocks[node] = memoryview(mmap.mmap(file.fileno(), 8)).cast("q")

    def shell(self, command: str) -> None:
        done = subprocess.run(command, shell=True, cwd=self.folder, capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)

    def set_clock(self, ahead: float, *nodes: str) -> None:
        for node in nodes:
            self.clocks[node][0] = round(ahead * TIME_SCALE * 1e9)

    def log(self, node: str) -> str:
        return (self.folder / f"{node}.log").read_text()

    def wait_for(self, condition: Callable[[], bool]) -> None:
        end = time.monotonic() + PATIENCE_S
        while not condition():
            self.assertLess(time.monotonic(), end, "".join(map(self.log, NODES)))
            time.sleep(0.01)

    def start(self, *nodes: str) -> None:
        """A node sees no step before it is up, and one that restarts gives way to other work till then."""
        began = max(time.time(), self.epoch)
        for node in nodes:
            kind, number = node.split("-")
            mock = {"LD_PRELOAD": f"{self.folder}/clock.so", "HOST_CLOCK": f"{self.folder}/{node}.clock"}
            command = [RANPOOL, kind, "pool", number, "--keys", "keys", "--state", f"state-{node}"]
            with open(self.folder / f"{node}.log", "a") as log:
                self.running[node] = subprocess.Popen(
                    command, cwd=self.folder, stderr=log, env=os.environ | mock
                )
            self.starts[node] += 1
        self.wait_for(lambda: all(self.log(node).count(" is up ") == self.starts[node] for node in nodes))
        if "upper-0" in nodes and self.starts["upper-0"] == 1:
            self.shell(f"{RANPOOL} pool init pool --wait {PATIENCE_S}")
        self.stalled_s += max(0, time.time() - began - USUAL_START_S)

    def kill(self, *nodes: str) -> None:
        for node in nodes:
            self.running[node].kill()
            self.running.pop(node).wait()

    def now(self) -> float:
        return (time.time() - self.epoch - self.stalled_s) / TIME_SCALE

    def until(self, air_time: float) -> None:
        """Time for which the host stood still does not count, since the pool could not use it."""
        while (before := time.time()) < self.epoch + self.stalled_s + air_time * TIME_SCALE:
            time.sleep(0.01)
            if (slept := time.time() - before) > STALL_S and before > self.epoch:
                self.stalled_s += slept

    def metric(self, node: str, name: str) -> float:
        (address,) = re.findall(rf"{node}: (\S+)", (self.folder / "pool/network.yaml").read_text())
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{address}/metrics", timeout=PATIENCE_S) as page:
            values = re.findall(rf"^ranpool_{name}(?:{{.*}})? (\S+)$", page.read().decode(), re.M)
        self.assertTrue(values, name)
        return sum(map(float, values))

    def expect_usual_rate(self, stepped: list[str], last_step: float) -> None:
        least = {("site-0", "acked_total"): LEAST_ACKED, ("site-0", "slots_aired_total"): LEAST_AIRED}
        least |= {("upper-0", "delivered_total"): LEAST_ACKED}
        least |= {(node, "code_blocks_decoded_total"): 100 for node in NODES if node.startswith("server")}
        self.until(self.now() + BACK_WITHIN)
        before = {key: self.metric(*key) for key in least}
        # From the last answer, since metrics give way to other work.
        self.until(self.now() + MEASURED)
        for key, count in least.items():
            self.assertGreaterEqual(self.metric(*key) - before[key], count, key)
        self.assertEqual(self.metric("upper-0", "lost_blocks_total"), 0)
        self.expect_logged(stepped, last_step)

    def expect_logged(self, stepped: list[str], last_step: float) -> None:
        for node in stepped:
            steps = re.findall(r"the last by (\S+) s", self.log(node))
            self.assertIn(round(last_step, 3), [round(float(step), 3) for step in steps], node)

    def test_boots_ahead(self) -> None:
        wrong = ["site-0", "server-0", "upper-0"]
        self.set_clock(37, *wrong)
        self.start(*NODES)
        self.until(0.2)
        self.set_clock(0, *wrong)
        self.expect_usual_rate(wrong, -37)

    def test_boots_behind(self) -> None:
        wrong = ["site-0", "server-0", "upper-0"]
        self.set_clock(-37, *wrong)
        self.start(*NODES)
        self.until(0.05)
        self.set_clock(0, *wrong)
        self.expect_usual_rate([], 37)

    def test_spike_and_restart(self) -> None:
        wrong = ["site-0", "server-0", "upper-0"]
        self.start(*NODES)
        self.until(0.05)
        self.set_clock(8.59, *wrong)
        self.until(0.1)
        self.kill(*wrong)
        self.start(*wrong)
        self.until(0.2)
        self.set_clock(0, *wrong)
        self.expect_usual_rate(wrong, -8.59)

    def test_dip(self) -> None:
        self.start(*NODES)
        self.until(0.05)
        self.set_clock(-3600, *NODES)
        self.until(0.1)
        self.set_clock(0, *NODES)
        self.expect_usual_rate(NODES, 3600)

    def test_leap_second_and_restarts(self) -> None:
        self.start(*NODES)
        self.until(0.05)
        self.set_clock(-1, *NODES)
        self.until(0.15)
        self.kill(*NODES)
        self.start(*NODES)
        self.expect_usual_rate(NODES, -1)

    def test_during_a_run(self) -> None:
        """The server's last life is a process that begins after the step."""
        kills = [{"at_s": at, "do": "kill", "node": "server-1", "for_s": 0.02} for at in (0.1, 0.15)]
        command = [RANPOOL, "run", "s.yaml", "--out", "run", "--set", "duration_s=0.3"]
        mock = {"LD_PRELOAD": f"{self.folder}/clock.so", "HOST_CLOCK": f"{self.folder}/site-0.clock"}
        run = self.running["run"] = subprocess.Popen(
            [*command, "--set", f"events={json.dumps(kills)}"], cwd=self.folder, env=os.environ | mock
        )
        history = self.folder / "run/history/site-0"
        while run.poll() is None and not (history.exists() and history.stat().st_size > 1000):
            time.sleep(0.01)
        self.set_clock(0.05, "site-0")
        self.assertIn(run.wait(), (0, 1))
        report = json.loads((self.folder / "run/report.json").read_text())
        self.assertGreater(report["uplink"]["acked"], 1000)
        self.assertEqual(
            {name: found["first"] for name, found in report["violations"].items() if found["count"]}, {}
        )

    def follow_and_come_back(self, ahead: float) -> None:
        """A step this small is followed. The office's goes the other way than the sites'."""
        self.start(*NODES)
        self.until(0.05)
        self.set_clock(ahead, "site-0")
        self.set_clock(-ahead, "server-0", "upper-0")
        self.until(0.15)
        self.set_clock(0, *NODES)
        self.expect_usual_rate(["site-0"], -ahead)
        self.expect_logged(["server-0", "upper-0"], ahead)

    def test_small_step_ahead(self) -> None:
        self.follow_and_come_back(0.015)

    def test_small_step_back(self) -> None:
        self.follow_and_come_back(-0.015)
