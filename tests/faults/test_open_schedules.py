"""Schedules that the search has found, and whose bugs are open. Each rests on its seed's timing."""

from pathlib import Path

from harness import FaultTest, HarnessError
from harness.tools import BROKEN, try_simulate

SCHEDULES = Path(__file__).resolve().parents[1] / "search" / "open"


def replay(name: str, symptom: str) -> None:
    """Only that symptom counts as the bug, so that its mark hides no other failure."""
    ran = try_simulate(SCHEDULES / f"{name}.yaml")
    if ran.status == BROKEN and symptom in ran.output:
        raise AssertionError(ran.output)
    if ran.status != 0:
        raise HarnessError(f"simulate: exit {ran.status}: {ran.output}")


class OpenSchedules(FaultTest):
    def test_restore_beside_a_cloned_site_loses_no_block_in_silence(self) -> None:
        replay("restore-beside-a-cloned-site", "lost a block in silence")

    def test_settled_end_is_final_beside_a_cloned_site_and_a_cloned_server(self) -> None:
        replay("cloned-site-beside-a-cloned-server", "handed over a block after a settled end")
