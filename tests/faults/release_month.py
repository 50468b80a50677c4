"""The long forms of test_month.py, which `scripts/test release` plays. A busy host fails the first."""

from harness import FaultTest, Node
from harness.growth import UNREACHABLE
from test_month import Month, Trouble, new_pool


def etcd_is_down(month: Month, node: Node) -> None:
    pool = month.pool
    assert pool.etcd
    pool.etcd.stop()
    assert pool.command("add", node, check=False).status == UNREACHABLE
    month.expect_traffic()
    pool.etcd.start()
    pool.until("etcd answers", pool.etcd.answers)


def node_crashes(month: Month, node: Node) -> None:
    month.pool.kill(node)
    month.expect_traffic()
    month.pool.start(node)
    month.pool.until(f"{node} answers", node.metrics)
    month.restarted.append(node)


class LongMonths(FaultTest):
    def play(self, *trouble: Trouble) -> int:
        return Month(self.serving(new_pool(servers=3, sites=2, uppers=2)), 200, *trouble).play()

    def test_month_misses_no_slot(self) -> None:
        self.assertEqual(self.play(), 0)

    def test_month_with_etcd_down_in_each_step(self) -> None:
        self.play(etcd_is_down)

    def test_month_with_a_crash_in_each_step(self) -> None:
        self.play(node_crashes)
