"""The map says which nodes should run. `ranpool pool status` must also say which do."""

import re

from harness import FaultTest, Pool
from harness.growth import grow

COULD_NOT_RUN = 3


def expect_answers(pool: Pool, *lines: str) -> None:
    def are_shown() -> bool:
        shown = re.findall(
            r"^(\w+) +(answering|stuck|silent) +([-\d, ]+)", pool.command("status", check=False).output, re.M
        )
        return tuple(" ".join(words) for words in shown) == lines

    pool.expect(f"the status shows {lines}", are_shown)


class Status(FaultTest):
    def test_status_names_dead_paused_and_unplugged_nodes_of_each_kind(self) -> None:
        pool = self.serving(Pool(servers=4, sites=2))
        expect_answers(pool, "servers answering 0-3", "sites answering 0-1", "uppers answering 0")
        pool.kill(pool.servers[0], pool.sites[1])
        pool.pause(pool.servers[1], pool.upper)
        pool.unplug(pool.servers[3])
        sites = "sites answering 0", "sites silent 1"
        expect_answers(pool, "servers answering 2", "servers silent 0-1, 3", *sites, "uppers silent 0")
        pool.command("remove", pool.servers[0], "--force")
        expect_answers(pool, "servers answering 2", "servers silent 1, 3", *sites, "uppers silent 0")

    def test_status_asks_a_node_that_has_joined_and_needs_no_store(self) -> None:
        pool = self.serving(Pool())
        assert pool.etcd
        grow(pool, "server")
        pool.kill(pool.servers[0])
        others = "servers silent 0", "sites answering 0", "uppers answering 0"
        expect_answers(pool, "servers answering 1-3", *others)
        pool.etcd.stop()
        self.assertEqual(pool.command("status", check=False).status, COULD_NOT_RUN)
        # Only a node's folder remembers the addresses of those that have joined.
        expect_answers(pool, "servers answering 1-2", *others)
