"""Each rule finds its violation, planted in a small history that is otherwise clean."""

import math
import unittest
from collections.abc import Callable

import audit
from findings import RULES, Findings
from record import Fault, Line, Setting
from rules import CarrierAudit


def attempt(slot: int, seq: int, end: str) -> Line:
    deadline = Setting().deadline_of(slot)
    times = {"t_us": deadline - (2400 if end == "refused" else 1000), "deadline_us": deadline}
    return (
        {"ev": "attempt", "node": "site-0", "slot": slot, "user": 7, "seq": seq, "end": end}
        | {"server": "server-0"}
        | times
        | data(seq)
    )


def data(seq: int) -> Line:
    return {"digest": f"bytes of {seq}"}


def hold(server: int, seq: int, t_us: int) -> Line:
    return {"ev": "hold", "node": f"server-{server}", "life": 1, "user": 7, "seq": seq, "t_us": t_us} | data(
        seq
    )


def acknowledge(server: int, heard_from: str) -> Line:
    sender = {"ev": "acknowledge", "node": f"server-{server}", "heard_from": heard_from}
    return sender | {"slot": 110, "user": 7, "seq": 0}


def deliver(seq: int, t_us: int) -> Line:
    return {"ev": "deliver", "node": "upper-0", "user": 7, "seq": seq, "t_us": t_us} | data(seq)


def recovered(seq: int, **flags: bool) -> Line:
    return deliver(seq, 700_000) | {"ev": "recovered"} | flags


def gap(seq: int, t_us: int) -> Line:
    return {"ev": "gap", "node": "upper-0", "user": 7, "seq": seq, "next": 2, "t_us": t_us}


def ending(ev: str, t_us: int, user: int = 7, seq: int = 2) -> Line:
    node = "site-0" if ev in ("leave", "dismiss") else "upper-0"
    return {"ev": ev, "node": node, "user": user, "seq": seq, "t_us": t_us}


LEAVE, END = ending("leave", 70_000), ending("end", 600_000)
UNDO: Line = {"ev": "undo", "node": "upper-0", "calls": 1, "t_us": 520_000}
NEXT_USER = {"user": 7 + Setting().places}


def downlink(ev: str, node: str, slot: int) -> Line:
    return {"ev": ev, "node": node, "slot": slot, "digest": f"symbols of {slot}"}


class History:
    """Two blocks, acknowledged at 56.5 and 57 ms and delivered after 500 ms, and three downlink slots."""

    def __init__(self) -> None:
        self.setting = Setting(lives={(f"server-{index}", 1) for index in range(3)})
        self.lines = {
            "refused": attempt(90, 0, "refused"),
            "failed": attempt(100, 0, "failed"),
            "ack 0": attempt(110, 0, "acked"),
            "ack 1": attempt(111, 1, "acked"),
            "hold 0": hold(0, 0, 30_000),
            "copy 0": hold(1, 0, 30_100),
            "hold 1": hold(0, 1, 56_600),
            "copy 1": hold(2, 1, 56_700),
            "deliver 0": deliver(0, 500_000),
            "deliver 1": deliver(1, 500_001),
            **{f"submit {slot}": downlink("submit", "upper-0", slot) for slot in (100, 101, 102)},
            **{f"air {slot}": downlink("air", "site-0", slot) for slot in (100, 101)},
        }

    def change(self, name: str, **values: object) -> "History":
        self.lines[name] |= values
        return self

    def add(self, *lines: Line) -> "History":
        self.lines |= {f"added {len(self.lines)} {index}": line for index, line in enumerate(lines)}
        return self

    def drop(self, *names: str) -> "History":
        self.lines = {name: line for name, line in self.lines.items() if name not in names}
        return self

    def fault(self, action: str, node: str, start_us: float, end_us: float = math.inf) -> "History":
        self.setting.faults.append(Fault(action, node, start_us, end_us))
        return self

    def power_cut(self, start_us: float = 60_000) -> "History":
        for index in range(3):
            self.fault("kill", f"server-{index}", start_us, 200_000)
        return self

    def site_reboots(self) -> "History":
        """It is back at 400 ms."""
        self.fault("reboot", "site-0", 70_000, 400_000)
        audit.take_node_line({"ev": "forgot", "node": "site-0", "t_us": 400_000}, self.setting, Findings())
        return self

    def upper_reboots(self) -> "History":
        return self.fault("reboot", "upper-0", 510_000, 520_000).add(UNDO)

    def name_as_lost(self) -> "History":
        return self.drop("deliver 1").add(gap(1, 550_000), END)

    def give_up(self) -> "History":
        return self.change("ack 1", end="failed", gives_up=True).drop("deliver 1")

    def share_a_rack(self, *servers: str) -> "History":
        self.setting.domains = dict.fromkeys(servers, "rack 0")
        return self

    def remove_site(self, t_us: int) -> "History":
        self.setting.removed = ("site-0",)
        return self.add(ending("orphan", t_us), END)

    def judge(self) -> Findings:
        return CarrierAudit(self.setting, 0).run(self.lines.values())


PLANTED: list[tuple[str, Callable[[History], History]]] = [
    ("two_outcomes", lambda h: h.change("failed", **attempt(110, 0, "missed"))),
    ("outcome_after_deadline", lambda h: h.change("ack 1", t_us=58_001)),
    ("deadline_moved", lambda h: h.change("ack 1", t_us=58_001, deadline_us=58_500)),
    ("resent_with_other_bytes", lambda h: h.change("failed", digest="other")),
    ("sent_after_ack", lambda h: h.add(attempt(120, 0, "acked"))),
    ("sent_after_ack", lambda h: h.add(attempt(120, 0, "failed"))),
    ("block_without_outcome", lambda h: h.add(hold(0, 2, 60_000))),
    ("block_without_outcome", lambda h: h.add(attempt(120, 3, "failed"))),
    ("delivered_twice", lambda h: h.add(deliver(1, 600_000))),
    ("delivered_corrupt", lambda h: h.change("deliver 1", digest="other")),
    ("delivered_without_ack", lambda h: h.change("ack 1", end="missed")),
    ("delivered_before_ack", lambda h: h.change("deliver 0", t_us=56_499)),
    ("held_corrupt", lambda h: h.add(hold(2, 0, 70_000) | {"digest": "other"})),
    ("ack_before_two_copies", lambda h: h.drop("copy 0")),
    ("ack_before_two_copies", lambda h: h.change("copy 0", t_us=56_501)),
    ("ack_before_two_copies", lambda h: h.change("copy 0", node="server-0", life=2)),
    ("ack_before_two_copies", lambda h: h.add(acknowledge(0, "nobody"))),
    ("ack_before_two_copies", lambda h: h.change("copy 0", t_us=56_501).add(acknowledge(1, "server-0"))),
    ("ack_on_dead_copy", lambda h: h.fault("kill", "server-1", 40_000)),
    ("last_copy_crashed", lambda h: h.fault("kill", "server-1", 60_000).fault("kill", "server-0", 300_000)),
    ("not_repaired", lambda h: h.fault("kill", "server-1", 60_000)),
    ("not_repaired", lambda h: h.fault("kill", "server-1", 60_000).add(hold(2, 0, 200_000))),
    ("not_repaired", lambda h: h.fault("reboot", "server-1", 60_000)),
    ("ack_in_one_domain", lambda h: h.share_a_rack("server-0", "server-1")),
    ("lost_in_silence", lambda h: h.drop("deliver 1")),
    ("lost_in_silence", lambda h: h.power_cut().drop("deliver 1")),
    ("lost_in_silence", lambda h: h.drop("ack 0", "deliver 0", "deliver 1")),
    ("lost_in_silence", lambda h: h.upper_reboots()),
    ("lost_in_silence", lambda h: h.power_cut().site_reboots().drop("deliver 1").add(END | {"seq": 1})),
    ("lost_while_site_remembered", lambda h: h.power_cut().name_as_lost()),
    ("lost_with_a_copy_left", lambda h: h.site_reboots().name_as_lost()),
    (
        "lost_with_a_copy_left",
        lambda h: h.power_cut().site_reboots().name_as_lost().add(hold(0, 1, 700_000) | {"life": 2}),
    ),
    ("lost_with_every_copy", lambda h: h.power_cut().site_reboots().name_as_lost()),
    ("gap_without_cause", lambda h: h.change("ack 1", end="failed").name_as_lost()),
    ("doubted_without_cause", lambda h: h.change("deliver 1", in_doubt=True)),
    ("delivered_without_ack", lambda h: h.site_reboots().change("ack 1", end="missed")),
    ("delivered_corrupt", lambda h: h.upper_reboots().add(deliver(1, 530_000) | {"digest": "other"})),
    ("delivered_twice", lambda h: h.upper_reboots().add(deliver(0, 530_000))),
    ("undone_without_reboot", lambda h: h.add(UNDO, deliver(1, 530_000))),
    ("sent_after_ack", lambda h: h.site_reboots().add(attempt(900, 0, "acked"))),
    ("never_ended", lambda h: h.site_reboots()),
    ("out_of_order", lambda h: h.site_reboots().drop("deliver 1").add(gap(0, 550_000))),
    ("out_of_order", lambda h: h.drop("deliver 0")),
    ("out_of_order", lambda h: h.drop("deliver 0").add(deliver(0, 600_000))),
    ("aired_by_another_site", lambda h: h.change("air 100", node="site-1")),
    ("aired_twice_or_backwards", lambda h: h.add(downlink("air", "site-0", 101))),
    ("aired_wrong_data", lambda h: h.change("air 101", digest="symbols of 100")),
    ("aired_wrong_data", lambda h: h.add(downlink("air", "site-0", 103))),
    ("aired_while_stopped", lambda h: h.fault("pause", "site-0", 20_000, 80_000)),
    ("refused_late", lambda h: h.change("refused", t_us=46_001)),
    ("sent_after_leaving", lambda h: h.add(LEAVE, END, attempt(200, 2, "failed"))),
    ("lost_in_silence", lambda h: h.drop("deliver 1").add(LEAVE, END)),
    ("lost_in_silence", lambda h: h.drop("deliver 1").remove_site(550_000)),
    ("orphaned_without_cause", lambda h: h.add(ending("orphan", 550_000), END)),
    (
        "delivered_without_ack",
        lambda h: h.change("ack 1", end="missed").add(ending("dismiss", 70_000, seq=1)).remove_site(400_000),
    ),
    (
        "doubted_without_cause",
        lambda h: h.change("deliver 1", in_doubt=True).add(ending("dismiss", 70_000)).remove_site(400_000),
    ),
    ("delivered_after_end", lambda h: h.drop("deliver 1").add(LEAVE, END, deliver(1, 700_000))),
    ("ended_without_word", lambda h: h.add(END)),
    ("ended_without_word", lambda h: h.add(ending("leave", 600_001), END)),
    ("ended_twice", lambda h: h.add(LEAVE, END, END)),
    ("late_without_cause", lambda h: h.name_as_lost().add(recovered(1))),
    ("delivered_twice", lambda h: h.site_reboots().add(END, recovered(1))),
    ("delivered_corrupt", lambda h: h.site_reboots().name_as_lost().add(recovered(1) | {"digest": "other"})),
    ("delivered_without_ack", lambda h: h.give_up().add(gap(1, 550_000), recovered(1))),
    (
        "lost_in_silence",
        lambda h: h.site_reboots().drop("deliver 1").add(gap(1, 550_000) | {"given_up": True}),
    ),
    ("lost_with_a_copy_left", lambda h: h.site_reboots().drop("deliver 1").add(END | {"unsettled": True})),
    ("never_ended", lambda h: h.add(LEAVE)),
    ("given_up_in_silence", lambda h: h.give_up()),
    ("gap_without_cause", lambda h: h.give_up().add(gap(1, 56_999))),
    ("gap_without_cause", lambda h: h.give_up().add(gap(1, 550_000) | {"next": 3})),
    ("sent_after_giving_up", lambda h: h.give_up().add(attempt(120, 1, "failed"))),
    ("sent_after_giving_up", lambda h: h.change("ack 1", gives_up=True)),
    ("delivered_without_ack", lambda h: h.give_up().add(deliver(1, 550_000))),
    ("never_acked", lambda h: h.add(attempt(120, 2, "failed"))),
]


class Rules(unittest.TestCase):
    def test_a_clean_history_is_counted_and_passes(self) -> None:
        found = History().judge()
        self.assertEqual(found.broken, {})
        self.assertEqual([found.counts[key] for key in ("acked", "slots_admitted", "blank")], [2, 3, 1])

    def test_each_planted_violation_is_found(self) -> None:
        self.assertEqual({rule for rule, _ in PLANTED} | {"forgot_without_reboot"}, set(RULES))
        for index, (rule, plant) in enumerate(PLANTED):
            with self.subTest(index=index, rule=rule):
                self.assertIn(rule, plant(History()).judge().broken)

    def test_a_repaired_crash_passes(self) -> None:
        found = History().fault("kill", "server-1", 60_000).add(hold(2, 0, 63_500)).judge()
        self.assertEqual(found.broken, {})
        self.assertEqual(found.worst_us["a crash to two copies or delivery"][0], 3500)

    def test_on_separate_machines_only_measured_clocks_and_lost_history_excuse_anything(self) -> None:
        def judged(ahead_us: float, lost_from_us: float) -> Findings:
            history = History().drop("copy 1")
            for name in ("refused", "failed", "ack 0", "ack 1"):
                history.change(name, deadline_us=history.lines[name]["deadline_us"] - 300)
            history.setting.clocks_us = {"site-0": [ahead_us]}
            history.setting.unrecorded_us = [("server-2", lost_from_us, 58_000)]
            return history.judge()

        found = judged(299.5, 56_000)
        self.assertEqual((found.broken, found.counts["copies_unverified"]), ({}, 1))
        self.assertEqual(set(judged(298, 57_001).broken), {"deadline_moved", "ack_before_two_copies"})

    def test_on_separate_machines_a_copy_that_caused_the_ack_came_before_it(self) -> None:
        for sent, broken in (
            (acknowledge(1, "server-0"), set()),
            (acknowledge(0, "server-2"), {"ack_before_two_copies"}),
            (acknowledge(1, "server-0") | {"slot": 100}, {"ack_before_two_copies"}),
        ):
            history = History().change("copy 0", t_us=59_000).add(sent)
            history.setting.clocks_us = {"site-0": [0]}
            self.assertEqual(set(history.judge().broken), broken)

    def test_a_user_may_give_up_what_was_not_acknowledged(self) -> None:
        self.assertEqual(History().add(attempt(120, 2, "failed"), LEAVE, END).judge().broken, {})

    def test_a_block_that_its_mac_gave_up_is_a_gap_and_no_loss(self) -> None:
        found = History().give_up().add(gap(1, 550_000)).judge()
        self.assertEqual((found.broken, found.counts["lost"]), ({}, 0))

    def test_an_orphans_blocks_may_be_delivered_without_an_ack(self) -> None:
        history = History().change("ack 1", end="missed").change("deliver 1", in_doubt=True)
        found = history.remove_site(400_000).judge()
        self.assertEqual((found.broken, found.counts["delivered_in_doubt"]), ({}, 1))

    def test_only_a_reboot_lets_a_site_forget(self) -> None:
        setting, found = (
            History().site_reboots().fault("kill", "site-0", 500_000, 600_000).setting,
            Findings(),
        )
        audit.take_node_line({"ev": "forgot", "node": "site-0", "t_us": 600_000}, setting, found)
        self.assertEqual(
            (set(found.broken), setting.forgot_us), ({"forgot_without_reboot"}, {"site-0": [400_000]})
        )

    def test_a_site_that_misses_slot_0_may_say_so_only_before_its_first_attempt(self) -> None:
        for t_us, broken in (6_000, set()), (50_000, {"forgot_without_reboot"}):
            history, found = History(), Findings()
            audit.take_node_line({"ev": "forgot", "node": "site-0", "t_us": t_us}, history.setting, found)
            self.assertEqual({*found.broken, *history.judge().broken}, broken)
            self.assertEqual(history.setting.forgot_us, {})

    def test_no_other_line_passes_for_that_of_a_site_that_misses_slot_0(self) -> None:
        late = ("forgot", "site-0")
        for lines in [("forgot", "server-0")], [("lost_packet", "site-0")], [late, late]:
            setting, found = History().setting, Findings()
            for event, node in lines:
                audit.take_node_line({"ev": event, "node": node, "t_us": 6_000}, setting, found)
            self.assertEqual(set(found.broken), {"forgot_without_reboot"}, lines)

    def test_what_a_reboot_took_from_the_application_comes_again_and_counts_once(self) -> None:
        found = History().upper_reboots().add(deliver(1, 530_000)).judge()
        self.assertEqual((found.broken, found.counts["delivered"]), ({}, 2))

    def test_a_late_block_has_arrived_and_may_repeat_only_with_the_flag(self) -> None:
        history = History().site_reboots().name_as_lost().add(recovered(1), recovered(0, may_repeat=True))
        found = history.judge()
        self.assertEqual((found.broken, found.counts["delivered"], found.counts["recovered"]), ({}, 1, 1))

    def test_both_blocks_must_come_if_an_old_state_uses_a_number_again(self) -> None:
        other = {"digest": "other"}
        history = History().site_reboots().add(END)
        history.add(
            hold(0, 1, 450_600) | other, hold(1, 1, 450_700) | other, attempt(900, 1, "acked") | other
        )
        self.assertIn("resent_with_other_bytes", history.judge().broken)
        history.setting.rolled_back_us = {"site-0": [390_000]}
        self.assertEqual(set(history.judge().broken), {"lost_in_silence"})
        self.assertEqual(history.add(recovered(1) | other).judge().broken, {})

    def test_an_earlier_user_goes_on_among_later_ones(self) -> None:
        later = ending("end", 555_000, seq=0) | NEXT_USER
        found = History().site_reboots().drop("deliver 1").add(later, deliver(1, 560_000), END).judge()
        self.assertEqual((found.broken, found.counts["delivered"], found.counts["ended"]), ({}, 2, 2))

    def test_upper_nodes_that_had_a_site_in_turn_make_one_stream(self) -> None:
        def broken(*of_the_other: Line) -> set[str]:
            lines = (line | {"node": "upper-1"} for line in of_the_other)
            return set(History().drop("deliver 0").add(*lines).judge().broken)

        self.assertEqual(broken(deliver(0, 400_000)), set())
        self.assertEqual(broken(deliver(0, 600_000)), {"out_of_order"})
        self.assertIn("delivered_twice", broken(deliver(0, 400_000), deliver(1, 400_001)))

    def test_each_surge_is_judged_by_itself(self) -> None:
        found = Findings()
        found.surges.update({(0, "on_time"): 9000, (5e5, "on_time"): 500, (5e5, "missed"): 1})
        self.assertEqual(list(audit.late_surges(found)), ["1 of 501 slots were late in the surge at 0.5 s"])

    def test_a_power_cut_passes_if_everything_is_delivered(self) -> None:
        self.assertEqual(History().power_cut().judge().broken, {})

    def test_a_forgotten_users_unacknowledged_block_may_be_a_gap(self) -> None:
        self.assertEqual(
            History().change("ack 1", end="failed").site_reboots().name_as_lost().judge().broken, {}
        )

    def test_a_loss_breaks_promise_2_whatever_its_cause(self) -> None:
        found = History().power_cut().site_reboots().name_as_lost().judge()
        self.assertEqual((found.broken.total(), found.promises_broken()), (1, {"two_copies"}))

    def test_a_server_fault_excuses_no_miss_and_a_partition_only_its_own(self) -> None:
        def on_time(action: str, node: str, start_us: float, end_us: float) -> bool:
            history = History().change("failed", end="missed").fault(action, node, start_us, end_us)
            return history.judge().counts["covered_missed"] == 0

        self.assertFalse(on_time("pause", "server-0", 49_000, 53_000))
        self.assertFalse(on_time("kill", "upper-0", 49_000, 53_000))
        self.assertTrue(on_time("partition", "", 49_000, 53_000))
        self.assertFalse(on_time("partition", "", 60_000, 70_000))

    def test_a_miss_in_a_surge_counts_twice(self) -> None:
        counts = History().change("failed", end="missed").fault("surge", "", 49_000, 51_000).judge().counts
        self.assertEqual(
            [counts[key] for key in ("covered_missed", "surge_missed", "surge_on_time")], [1, 1, 0]
        )

    def test_the_rig_is_blamed_only_for_a_long_delay_of_the_step_that_failed(self) -> None:
        # The plan is due at 49,000 us, the samples from 50,500 to 51,000, and the verdict at 52,500.
        no_grant: Line = {"server": "none"}
        sent, sent_late = {"sent_us": 50_900}, {"sent_us": 51_450}
        cases: tuple[tuple[Line, list[tuple[float, float]], list[tuple[float, float]], bool], ...] = (
            (no_grant, [(49_000, 49_320)], [], False),
            (no_grant, [(49_000, 49_330)], [], True),
            (no_grant, [(49_100, 50_400)], [], False),
            (no_grant, [(50_100, 50_500)], [], True),
            (no_grant, [], [(50_000, 50_330)], True),
            (no_grant, [(50_500, 52_500)], [(50_500, 52_500)], False),
            (sent, [(49_000, 50_400)], [(49_000, 50_400)], False),
            (sent, [(50_950, 52_400)], [], False),
            (sent, [(51_900, 52_500)], [], True),
            (sent, [(50_800, 50_900), (50_900, 51_000), (51_000, 52_000)], [], False),
            (sent_late, [(50_900, 51_450)], [], False),
            (sent_late, [(50_900, 51_450), (51_450, 51_460)], [], True),
            (sent_late, [(50_900, 51_450)], [(51_000, 51_450)], False),
            (sent_late, [(50_900, 51_450)], [(51_500, 51_510)], True),
            ({}, [(50_900, 52_400)], [], True),
        )
        for attempt_has, site, switch, is_rig_late in cases:
            with self.subTest(attempt=attempt_has, site=site, switch=switch):
                history = History().change("failed", end="missed", **attempt_has)
                history.setting.late = {"site-0": site, "switch": switch}
                counts = history.judge().counts
                self.assertEqual(counts["covered_rig_late"], is_rig_late)
                self.assertEqual(counts["covered_missed"], not is_rig_late)

    def test_lateness_allows_one_slot_in_a_thousand(self) -> None:
        for missed, rig_late, kept in ((1, 0, True), (2, 0, False), (0, 10, True), (0, 11, False)):
            found = Findings()
            found.counts.update(covered_on_time=1000, covered_missed=missed, covered_rig_late=rig_late)
            self.assertEqual(audit.lateness(found)[1], kept)
