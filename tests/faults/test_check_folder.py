"""`check` gives no verdict on a folder that is not one whole run's (P100, P116)."""

import shutil
import signal
import time
from pathlib import Path

from harness import PROGRAM, FaultTest, HarnessError, ranpool, run
from harness.system import spawn
from harness.tools import BROKEN, REFUSED, read_json, simulate, write

SMALL = "duration_s: 0.3\nsites: 4\npool: {servers: 3, cores_per_server: 2}\nsimulation: {phy: modelled}\n"
ENDLESS = "duration_s: 600\nsites: 2\npool: {servers: 3, cores_per_server: 1}\ntraffic: {uplink_load: 0.05}\n"


class CheckFolder(FaultTest):
    def assert_refused(self) -> None:
        report = Path("out/report.json").read_text()
        ran = ranpool("check", "out", check=False)
        self.assertEqual(ran.status, REFUSED, ran.output)
        self.assertEqual(Path("out/report.json").read_text(), report)

    def assert_no_alarm_after_an_interrupt(self, *command: str) -> None:
        # A shell's background job ignores SIGINT, and the child would inherit that.
        signal.signal(signal.SIGINT, signal.default_int_handler)
        child = spawn([PROGRAM, *command, write("net.yaml", ENDLESS), "--out", "out"], Path("run.log"), {})
        self.addCleanup(child.kill)
        while sum(file.stat().st_size for file in Path("out").glob("history/site-*")) < 100_000:
            if child.poll() is not None:
                raise HarnessError("the run ended by itself")
            time.sleep(0.05)
        child.send_signal(signal.SIGINT)
        child.communicate()
        ran = ranpool("check", "out", check=False)
        self.assertNotIn("DATA LOST", ran.output)
        if ran.status in (0, BROKEN):
            promises = read_json("out/report.json")["promises"]
            self.assertEqual([name for name, kept in promises.items() if not kept and name != "on_time"], [])

    def test_check_without_the_runs_facts(self) -> None:
        simulate(write("net.yaml", SMALL))
        Path("out/run.json").unlink()
        self.assert_refused()

    def test_check_with_another_runs_history(self) -> None:
        simulate(write("net.yaml", SMALL))
        simulate("net.yaml", "seed=2", out="other")
        shutil.copy("other/history/site-2", "out/history/site-2")
        self.assert_refused()

    def test_check_with_another_runs_facts(self) -> None:
        pause = "events=[{{at_s: 0.1, do: pause, node: {}, for_s: 0.05}}]"
        simulate(write("net.yaml", SMALL), pause.format("servers"))
        simulate("net.yaml", pause.format("switch"), out="other")
        shutil.copy("other/run.json", "out/run.json")
        self.assert_refused()

    def test_check_of_an_interrupted_simulation(self) -> None:
        self.assert_no_alarm_after_an_interrupt("simulate", "--threads=1")

    def test_check_of_an_interrupted_run(self) -> None:
        run("ip", "link", "set", "lo", "up")
        self.assert_no_alarm_after_an_interrupt("run", "--set=time_scale=20")
