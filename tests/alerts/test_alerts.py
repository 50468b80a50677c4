"""Each shipped alert fires for its fault and then clears, at scrape intervals of up to a minute."""

import json
import re
import subprocess
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent.parent
RULES = ROOT / "deploy" / "alerts.yml"
# Of scrapes and of evaluations, in seconds.
INTERVALS = ((5, 20), (15, 15), (30, 20), (45, 30), (60, 20), (60, 60))
BEGINS_S, ENDS_S, CLEAR_S = 240, 840, 1800

Series = dict[str, float]

# A counter's rise a second, or a gauge's value. A series that is not here is 0.
HEALTHY: Series = {
    "acked_total": 9000,
    "failed_total": 900,
    "missed_total": 1,
    "refused_total": 5,
    "delivered_total": 9000,
    "slots_aired_total": 4000,
    "downlink_blank_total": 1,
    "rx_on_time_total": 9000,
    "code_blocks_decoded_total": 20000,
    "single_copy_blocks": 3,
    "held_limit_bytes": 256 << 20,
    "key_version": 4,
    "up": 1,
}
STOPPED: Series = {"acked_total": 0, "delivered_total": 0}
# These add up all nodes. Other faults are played side by side, which is quicker.
OF_THE_POOL = {"ServerSick", "MissingDeadlines", "PlansUnanswered", "DeliveryStalled", "Refusing"}

# The alerts that each fault raises, and no others.
FAULTS: list[tuple[str, Series]] = [
    ("", {}),
    ("", dict.fromkeys(HEALTHY, 0) | {"up": 1}),
    ("DataLost", {"lost_blocks_total": 1}),
    ("BlocksMissing", {"missing_blocks": 4}),
    ("LossNotRuledOut", {"runs_in_doubt": 1}),
    ("SiteVouchesAlone", {"vouched_by_site_alone_total": 1}),
    ("LedgerBehind", {"ledgers_behind": 1}),
    ("AwaitsInit", {"awaits_init": 2, "awaits_turn": 1}),
    ("LedgerHalfFull", {"ledgers_half_full": 1}),
    ("UpperAwaitsTurn", {"awaits_turn": 1}),
    ("SitesFailedOver", {"sites_covered": 2}),
    ("SitesFailedOver", {"sites_taken_over_total": 2}),
    ("SitesCannotMove", {"sites_declined": 1}),
    ("NodeReplaced", {"replaced_total": 1}),
    ("UsersWaiting", {"orphaned_users": 4}),
    ("SiteJoining", {"joining": 1}),
    ("KeptMemoryFull", {"refused_kept_total": 10}),
    ("KeptMemoryFull", {"attempts_not_kept_total": 10}),
    ("ThirdCopyDoesNotDecode", {"recalls_failed_total": 10}),
    ("ServerSick", {"sick_server": 4}),
    ("NodeDown", {"up": 0}),
    ("NetworkFault", {"narrow_paths": 1}),
    ("SingleCopy", {"code_blocks_decoded_total": 0}),
    ("SingleCopy", {"single_copy_blocks": 500}),
    ("MissingDeadlines", {"missed_total": 30}),
    ("SiteUnserved MissingDeadlines", STOPPED | {"failed_total": 0, "refused_total": 0, "missed_total": 500}),
    ("PlansUnanswered", {"refused_total": 30, "refused_for_no_answer_total": 30}),
    ("SiteUnserved", STOPPED | {"failed_total": 0, "missed_total": 0}),
    ("CellDecodesNothing", STOPPED | {"missed_total": 0, "refused_total": 0}),
    ("CellDecodesNothing", {"failing_carriers": 1}),
    ("CellDecodesNothing", STOPPED | {"missed_total": 0, "refused_total": 0, "unused_grants_total": 100}),
    ("", STOPPED | {"missed_total": 0, "refused_total": 0, "unused_grants_total": 890}),
    ("DeliveryStalled", {"delivered_total": 0}),
    ("DownlinkBlank", {"downlink_blank_total": 13}),
    ("DownlinkBlank", {"downlink_blank_total": 4000, "slots_aired_total": 0}),
    (
        "DownlinkNotSubmitted",
        {"downlink_not_submitted_total": 2000, "slots_aired_total": 0, "downlink_blank_total": 0},
    ),
    ("UpperLayersBehind", {"refused_memory_total": 100, "held_bytes": 250e6}),
    ("UpperLayersBehind", {"refused_memory_total": 100, "held_bytes": 8e5, "held_limit_bytes": 1 << 20}),
    ("DiskSick", {"disk_sick": 1}),
    ("SpoolBehind", {"spool_overdue_seconds_total": 1}),
    ("SpoolTrouble", {"spool_errors_total": 1}),
    ("SettingsDisagree", {"mismatched_datagrams_total": 100}),
    ("Refusing", {"refused_total": 2000}),
    ("OutsideWindow", {"rx_late_total": 500}),
    ("HostStalls", {"stalled_seconds_total": 0.1}),
    ("BadDatagrams", {"rejected_datagrams_total": 50}),
    ("KeysBehind", {"key_version": 3}),
    ("KeyFileRefused", {"key_file_refused": 1}),
    ("OutOfMemory", {"out_of_memory_total": 1}),
    ("ClockOffset", {"clock_offset_seconds": 0.002}),
    ("MapUnreachable", {"map_unreachable": 1}),
    ("StateUnsaved", {"state_unsaved": 1}),
    ("HistoryDropped", {"history_dropped_bytes_total": 500}),
]


def values(name: str, fault: Series, scrape_s: int, ends_s: int) -> str:
    """In promtool's notation."""
    usual = HEALTHY.get(name, 0)
    text, total, scraped = "", 0.0, 0
    for until_s, level in ((BEGINS_S, usual), (ends_s, fault.get(name, usual)), (CLEAR_S + 60, usual)):
        count = max(until_s // scrape_s - scraped, 1)
        step = level * scrape_s if name.endswith("_total") else 0
        text += f" {total + step if name.endswith('_total') else level:f}+{step:f}x{count - 1}"
        total, scraped = total + step * count, scraped + count
    return text.strip()


def case(faults: list[tuple[str, Series]], scrape_s: int, ends_s: int = ENDS_S) -> dict[str, object]:
    """Each fault has a node of its own."""
    raised = [
        f'{{alertname="Ranpool{name}"}}'
        if name in OF_THE_POOL
        else f'{{alertname="Ranpool{name}", node="{node}"}}'
        for node, (alerts, _) in enumerate(faults)
        for name in alerts.split()
    ]

    def firing(expression: str, at_s: int, alerts: list[str]) -> dict[str, object]:
        return {
            "expr": f"group by (alertname, node) ({expression})",
            "eval_time": f"{at_s}s",
            "exp_samples": [{"labels": labels, "value": 1} for labels in alerts],
        }

    metrics = {
        name: f"ranpool_{name}" for name in re.findall(r"ranpool_(\w+)", RULES.read_text()) if name != "spare"
    }
    now = 'ALERTS{alertstate="firing"}'
    return {
        "name": f"{faults[0]}, scraped every {scrape_s} s",
        "interval": f"{scrape_s}s",
        "input_series": [
            {
                "series": f'{metric}{{job="ranpool", node="{node}"}}',
                "values": values(name, fault, scrape_s, ends_s),
            }
            for node, (_, fault) in enumerate(faults)
            for name, metric in (metrics | {"up": "up"}).items()
        ],
        "promql_expr_test": [
            # At each of the last evaluations, so that one that flaps does not pass.
            *(firing(now, ends_s - 60 - back_s, raised) for back_s in range(0, 60, 10)),
            firing(f"count_over_time({now}[{CLEAR_S}s])", CLEAR_S, raised),
            firing(now, CLEAR_S, []),
        ],
    }


class Alerts(unittest.TestCase):
    def play(self, cases: list[dict[str, object]], evaluation_s: int) -> None:
        with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
            json.dump(
                {"rule_files": [str(RULES)], "evaluation_interval": f"{evaluation_s}s", "tests": cases}, file
            )
            file.flush()
            done = subprocess.run(["promtool", "test", "rules", file.name], capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)

    def test_each_alert_has_a_fault(self) -> None:
        raised = {name for alerts, _ in FAULTS for name in alerts.split()}
        self.assertEqual(raised, set(re.findall(r"alert: Ranpool(\w+)", RULES.read_text())))

    def test_a_lasting_fault_raises_its_alerts_until_it_ends(self) -> None:
        alone = [fault for fault in FAULTS if not fault[0] or OF_THE_POOL & set(fault[0].split())]
        pools = [[fault] for fault in alone] + [[fault for fault in FAULTS if fault not in alone]]
        for scrape_s, evaluation_s in INTERVALS:
            with self.subTest(scrape_s=scrape_s, evaluation_s=evaluation_s):
                self.play([case(faults, scrape_s) for faults in pools], evaluation_s)

    def test_a_single_scrape_of_a_failover_pages_nobody(self) -> None:
        failover: Series = {
            "single_copy_blocks": 500,
            "downlink_blank_total": 1000,
            "downlink_not_submitted_total": 1000,
        }
        for scrape_s, evaluation_s in INTERVALS:
            with self.subTest(scrape_s=scrape_s, evaluation_s=evaluation_s):
                self.play([case([("", failover)], scrape_s, BEGINS_S)], evaluation_s)
