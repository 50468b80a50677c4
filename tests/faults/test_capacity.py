"""`capacity` scales all of a scenario's load with its sites, or refuses at once (P113)."""

import json
import re
import signal
import time
from pathlib import Path

from harness import FaultTest, Ran, ranpool, run
from harness.system import PROGRAM, spawn
from harness.tools import BROKEN, REFUSED, read_json, write

POOL = "duration_s: 0.05\npool: {servers: 2, cores_per_server: 1}\nsimulation: {phy: modelled}\n"
SURGE = """carriers_per_site: 2
traffic: {uplink_load: 0.01, downlink_load: 0.01, small_share: 1}
events: [{at_s: 0, do: surge, sites: all, uplink_load: 0.1}]
"""
# Nearly all is refused again and again, so that the site fills its history's buffer within 2 wall seconds.
OVERLOAD = """duration_s: 0.6
time_scale: 10
sites: 1
carriers_per_site: 4
carrier: {users: 256}
pool: {servers: 2, cores_per_server: 1}
fronthaul: {gbps: 1}
traffic: {uplink_load: 1, downlink_load: 0, small_share: 1}
"""


def capacity(scenario: str) -> Ran:
    ran = ranpool("capacity", write("net.yaml", POOL + scenario), "--simulated", check=False)
    print(ran.output)
    return ran


def is_refused_before_any_trial(ran: Ran) -> bool:
    return ran.status == REFUSED and " sites, seed " not in ran.output


class Capacity(FaultTest):
    def test_capacity_with_a_surge_on_all_sites(self) -> None:
        ran = capacity(SURGE + "sites: 1\nfronthaul: {gbps: 10}\n")
        if is_refused_before_any_trial(ran):
            return
        answer, _ = json.JSONDecoder().raw_decode(ran.output, ran.output.index("{\n"))
        self.assertAlmostEqual(answer["held"]["offered_load"], 0.1, delta=0.02)

    def test_capacity_below_the_sites_of_a_surge(self) -> None:
        ran = capacity(SURGE + "sites: 20\nfronthaul: {gbps: 200}\n")
        self.assertTrue(ran.status == 0 or is_refused_before_any_trial(ran))

    def test_capacity_of_a_sheet(self) -> None:
        write("cells.csv", "site,bandwidth_mhz\nA,100\nB,100\n")
        ran = capacity("cells: cells.csv\n")
        self.assertTrue(ran.status == 0 or is_refused_before_any_trial(ran))

    def test_capacity_where_more_sites_are_no_valid_scenario(self) -> None:
        net = write("net.yaml", POOL.replace("cores_per_server: 1", "cores_per_server: 2, policy: dedicated"))
        ran = ranpool("capacity", net, "--simulated", "--set", "sites=1", check=False)
        self.assertEqual(ran.status, 0, ran.output)
        self.assertIn("pool.policy: dedicated gives each site cores of its own", ran.output)

    def test_capacity_judges_a_trial_whose_launcher_was_held_up(self) -> None:
        run("ip", "link", "set", "lo", "up")
        log, trial = Path("log"), Path("out/sites-1-seed-1")
        search = spawn(
            [PROGRAM, "capacity", write("net.yaml", OVERLOAD), "--trials", 1, "--out", "out"], log, {}
        )
        self.addCleanup(search.kill)
        while search.poll() is None and not any(
            file.stat().st_size > 10_000 for file in trial.glob("history/site-0")
        ):
            time.sleep(0.05)
        search.send_signal(signal.SIGSTOP)
        time.sleep(5)
        search.send_signal(signal.SIGCONT)
        search.communicate()
        output = log.read_text()
        print(output)
        self.assertEqual(read_json(trial / "report.json")["history"]["lost_events"], 0)
        self.assertEqual(search.returncode, BROKEN)
        for words in "seed 1: unknown", "may hold more than this":
            self.assertNotIn(words, output)

    def test_capacity_from_too_few_sites_for_their_link(self) -> None:
        ran = capacity("sites: 1\ncarriers_per_site: 1\nfronthaul: {gbps: 0.3}\n")
        self.assertNotIn(" 1 sites, seed 1: holds", ran.output)
        self.assertEqual(ran.status, 0)
        answer, _ = json.JSONDecoder().raw_decode(ran.output, ran.output.index("{\n"))
        self.assertEqual(
            answer["sites"], max(map(int, re.findall(r"(\d+) sites, seed 1: holds", ran.output)))
        )
