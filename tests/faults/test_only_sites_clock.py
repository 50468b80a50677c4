"""The only site's clock does not hold up the servers' repair (P15, P91)."""

from harness import FaultTest, Pool
from harness.tools import history, simulate, write

SCENARIO = """duration_s: 0.2
sites: 1
pool: {servers: 3, cores_per_server: 2}
simulation: {phy: modelled}
events:
  - {at_s: 0.01, do: pause, node: upper-0}
  - {at_s: 0.05, do: clock, node: site-0, offset_us: -19000}
"""
CLOCK_IS_RIGHT = "events.1.offset_us=1"


def repair_us(victim: str, at_us: int, *overrides: str) -> int:
    """From its kill until the last of the blocks that it had before the step is held anew."""
    simulate("net.yaml", f"events.2={{at_s: {at_us / 1e6}, do: kill, node: {victim}}}", *overrides)
    holds = history("out", "hold")
    lost = {(hold["user"], hold["seq"]) for hold in holds if hold["node"] == victim and hold["t_us"] < 45_000}
    # The clock steps again as the run ends, and a block may then be copied to a server that has had it.
    first: dict[tuple[str, int, int], int] = {}
    for hold in holds:
        if (hold["user"], hold["seq"]) in lost:
            first.setdefault((hold["node"], hold["user"], hold["seq"]), hold["t_us"])
    return max(first.values()) - at_us


class OnlySitesClock(FaultTest):
    def test_repair_while_the_only_sites_clock_steps_back(self) -> None:
        simulate(write("net.yaml", SCENARIO))
        victim = history("out", "hold")[0]["node"]
        usual = repair_us(victim, 50_000, CLOCK_IS_RIGHT)
        waits = [repair_us(victim, at_us) for at_us in range(50_000, 110_000, 10_000)]
        self.assertLess(max(waits), usual + 5000, waits)

    def test_only_site_shows_that_its_clock_is_the_wrong_one(self) -> None:
        pool, ahead_s = self.serving(Pool()), 0.004
        pool.site.host.set_clock(ahead_s)
        pool.until(
            "its servers follow it",
            lambda: all(server.metric("clock_correction_seconds") > 0.9 * ahead_s for server in pool.servers),
        )
        pool.allow(0.6)
        pool.expect("the site shows it", lambda: pool.site.metric("clock_offset_seconds") > 0.9 * ahead_s)
