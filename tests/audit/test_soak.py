"""The schedule, the memory verdict, and the audit of whole runs. RANPOOL_PROGRAM names the program."""

import os
import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path

import audit
import memory
import schedule
import soak
from findings import Findings

PROGRAM = Path(os.environ.get("RANPOOL_PROGRAM", audit.DEFAULT_PROGRAM)).absolute()
# A sanitized program is too slow for real time, which is what `auto` picks on a large machine.
TIME_SCALE = os.environ.get("RANPOOL_TIME_SCALE", "auto")
SMALL = ("carriers_per_site=2", "carrier.prbs=51", "carrier.users=8", "traffic.uplink_load=0.1")


class Schedule(unittest.TestCase):
    def test_one_seed_gives_one_scenario(self) -> None:
        first, again, other = (schedule.scenario_text(schedule.Plan(seed)) for seed in (1, 1, 2))
        self.assertEqual(first, again)
        self.assertNotEqual(first.split("events")[1], other.split("events")[1])

    def test_every_kind_comes_and_crashes_stay_apart(self) -> None:
        events = schedule.draw_events(schedule.Plan(kill_any=True))
        actions = {"surge", "fade", "kill", "pause", "drain", "partition", "impair", "replay", "clock"}
        actions |= {"reboot", "full_disk"}
        self.assertEqual({event["do"] for event in events}, actions)
        crashes = [e for e in events if e["do"] in ("kill", "reboot") and str(e["node"]).startswith("server")]
        self.assertGreater(len(crashes), 20)
        for one, following in zip(crashes, crashes[1:], strict=False):
            ended = float(str(one["at_s"])) + float(str(one["for_s"]))
            self.assertGreater(float(str(following["at_s"])), ended + 1)


class Memory(unittest.TestCase):
    def test_a_leak_and_the_limit_are_found_and_warming_up_is_not(self) -> None:
        def problems(size: Callable[[int], float]) -> list[str]:
            return memory.judge([memory.Sample(t, "server-0", 9, size(t), size(t)) for t in range(600)])[1]

        self.assertEqual(problems(lambda t: min(50 + t, 150)), [])
        self.assertEqual(problems(lambda t: 100 + t / 10), ["server-0 grew from 130 to 160 MB"])
        self.assertEqual(problems(lambda t: 1000), ["server-0 reached 1000 MB"])


class Run(unittest.TestCase):
    def audited(self, mode: str, plan: schedule.Plan, *settings: str) -> Findings:
        with tempfile.TemporaryDirectory() as name:
            self.assertEqual(soak.play(PROGRAM, mode, plan, (*SMALL, *settings), Path(name)), [])
            found = audit.audit(audit.Sources(PROGRAM, Path(name)))
            self.assertEqual(audit.disagreements(found, Path(name)), [])
        self.assertGreater(found.counts["delivered"], 200)
        return found


class Simulated(Run):
    def test_every_fault_leaves_the_promises_kept(self) -> None:
        found = self.audited("simulate", schedule.Plan(duration_s=3, every_s=0.2, sites=2, kill_any=True))
        self.assertEqual(found.examples, {})
        self.assertGreater(found.counts["missed"], 0)
        self.assertTrue(audit.lateness(found)[1])

    def test_users_come_and_go_through_every_fault(self) -> None:
        plan = schedule.Plan(duration_s=1, every_s=0.1, sites=2, kill_any=True)
        found = self.audited("simulate", plan, "traffic.user_stay_s=0.02")
        self.assertEqual(found.examples, {})
        self.assertGreater(found.counts["ended"], 500)

    def test_blocks_are_given_up_through_every_fault_and_disaster(self) -> None:
        settings = ("harq.max_transmissions=1", "traffic.target_bler=0.3", "traffic.user_stay_s=0.1")
        for plan in (
            schedule.Plan(duration_s=1, every_s=0.1, sites=2, kill_any=True),
            schedule.Plan(duration_s=1.3, every_s=0.1, sites=2, faults=["fade"], power_cuts=True),
        ):
            found = self.audited("simulate", plan, *settings)
            self.assertLessEqual(set(found.broken), {"refused_late"}, found.examples)
            self.assertGreater(found.counts["given up by its MAC"], 500)

    def test_no_disaster_that_leaves_a_copy_loses_a_block(self) -> None:
        plan = schedule.Plan(duration_s=3.01, every_s=0.2, sites=2, power_cuts=True)
        self.assertEqual([event.get("node") for event in schedule.draw_events(plan)].count("servers"), 3)
        found = self.audited("simulate", plan, *schedule.draw_settings(1))
        self.assertFalse(found.promises_broken() - {"on_time"}, found.examples)
        for count in ("left to a spool or the site", "undone by a reboot", "in_doubt"):
            self.assertGreater(found.counts[count], 0, count)

    def test_a_blackout_loses_only_blocks_with_no_copy_left_and_names_each(self) -> None:
        plan = schedule.Plan(duration_s=1, every_s=0.2, sites=2, servers=4, blackouts=True)
        found = self.audited("simulate", plan, "pool.domains=2", "traffic.user_stay_s=0.1")
        self.assertEqual(set(found.broken), {"lost_with_every_copy"}, found.examples)

    def test_a_bug_that_loses_blocks_is_found(self) -> None:
        plan = schedule.Plan(duration_s=1.3, every_s=0.1, sites=2, faults=["fade"], power_cuts=True)
        for bug in ("no_third_copy", "confirm_unsynced", "reuse_numbers"):
            with self.subTest(bug), tempfile.TemporaryDirectory() as name:
                soak.play(PROGRAM, "simulate", plan, (*SMALL, f"planted_bug={bug}"), Path(name))
                broken = audit.audit(audit.Sources(PROGRAM, Path(name))).broken
                self.assertTrue(
                    broken.keys() & {"lost_in_silence", "lost_while_site_remembered", "sent_after_ack"}
                )

    def test_a_bug_in_the_protocol_is_found(self) -> None:
        plan = schedule.Plan(duration_s=0.2, every_s=0.1, sites=2, faults=["kill_server"])
        self.assertIn(
            "ack_before_two_copies", self.audited("simulate", plan, "planted_bug=ack_before_copy").broken
        )


class Live(Run):
    def test_every_fault_leaves_promises_1_to_4_kept(self) -> None:
        plan = schedule.Plan(duration_s=0.66, every_s=0.05, sites=2)
        self.assertGreaterEqual(len(schedule.draw_events(plan)), len(schedule.kinds()))
        found = self.audited("run", plan, f"time_scale={TIME_SCALE}")
        self.assertFalse(found.promises_broken() & set(audit.SAFETY), found.examples)
        self.assertGreater(found.counts["missed"], 0)
