"""A short lead is refused only where it would do harm (P84)."""

from harness import PROGRAM, FaultTest, run
from harness.tools import write


class ShortLeads(FaultTest):
    def expect_configured(self, scenario: str) -> None:
        ran = run(PROGRAM, "configure", write("leads.yaml", scenario), "--out", "leads", check=False)
        self.assertEqual(ran.status, 0, ran.output)

    def test_short_plan_lead_without_admission(self) -> None:
        self.expect_configured(
            "{sites: 12, pool: {servers: 9, cores_per_server: 4, policy: fifo},"
            " fronthaul: {gbps: 10}, harq: {plan_lead_slots: 0}}"
        )

    def test_short_downlink_lead_without_downlink(self) -> None:
        self.expect_configured(
            "{sites: 12, pool: {servers: 9, cores_per_server: 4},"
            " fronthaul: {gbps: 10}, downlink: {lead_slots: 1}, traffic: {downlink_load: 0}}"
        )
