"""A month's work on a pool in which every cell has a block each way in every slot.

Each step prints the slots that cells missed. This is the short form, and release_month.py has the long ones.
"""

from collections import defaultdict
from collections.abc import Callable
from itertools import pairwise

from harness import FaultTest, Node, Pool, now
from harness.growth import PLACES, apply, join, sharing
from harness.keys import copy_to, give_own_keys, keys

CELLS = 2  # of a site
# What happens in the middle of a step. It gets a node that has a part in that step.
Trouble = Callable[["Month", Node], None]


def new_pool(servers: int, sites: int, uppers: int) -> Pool:
    pool = sharing(
        Pool(servers, sites, uppers, etcd=True, settings={"carriers_per_site": CELLS, "carrier.prbs": 24})
    )
    for site in pool.sites:
        site.turn(load=1, sending=1 | 1 << PLACES, prbs=2)
    give_own_keys(*pool.nodes)
    return pool


class Month:
    """Each step gives its first commands, meets the trouble, and then starts over."""

    def __init__(self, pool: Pool, acks: int, trouble: Trouble = lambda *_: None) -> None:
        """Each site has so many `acks` after each step."""
        self.pool, self.acks, self.trouble = pool, acks, trouble
        self.restarted: list[Node] = []

    def do_nothing(self) -> None:
        """Shows what the host alone makes the cells miss."""
        self.pool.serve(self.acks)

    def double_servers_and_sites(self) -> None:
        pool = self.pool
        new = [pool.add_host(node.kind) for node in (*pool.servers, *pool.sites, pool.upper)]
        give_own_keys(*new)
        apply(pool)
        self.trouble(self, pool.servers[0])
        apply(pool)
        join(pool, *new)

    def widen_a_cell(self) -> None:
        pool, since = self.pool, now()
        rows = [f"roof-{site.index},{cell},24" for site in pool.sites for cell in range(CELLS)]
        cells = " ".join(["roof-0,0,51", *rows[1:]])
        assert "Carrier 0 of site-0: from 24 to 51 PRBs" in apply(pool, cells).output
        self.trouble(self, pool.upper)
        apply(pool, cells)
        pool.expect("its MAC is told", lambda: pool.site.count("network", since=since))

    def move_a_server(self) -> None:
        pool = self.pool
        added = pool.servers[len(pool.servers) // 2 :]
        pool.expect("an added server has work", lambda: any(server.metric("held_blocks") for server in added))
        old = max(added, key=lambda server: server.metric("datagrams_in_total"))
        pool.command("drain", old)
        self.trouble(self, old)
        self.retire(old)
        new = pool.replace(old, moves=True)
        give_own_keys(new)
        pool.spares.append(new)
        join(pool, new)
        pool.expect("it is ready at its new address", lambda: new.get("/readyz")[0] == 200)

    def drain_an_upper_node(self) -> None:
        self.pool.command("drain", self.pool.upper)
        self.trouble(self, self.pool.uppers[1])
        self.retire(self.pool.upper)

    def rotate_the_keys(self) -> None:
        pool = self.pool
        keys(pool, "stage")
        copy_to(*pool.running())
        keys(pool, "switch", "--wait", "60")
        copy_to(*pool.running()[::2])
        self.trouble(self, pool.sites[-1])
        for step in "switch", "retire", "status":
            keys(pool, step, "--wait", "60")
            copy_to(*pool.running())

    def retire(self, node: Node) -> None:
        self.pool.drain(node)
        self.pool.command("remove", node)
        self.pool.stop(node)

    def expect_traffic(self) -> None:
        since = now()

        def flows() -> bool:
            sites = [site for site in self.pool.sites if site.is_running]
            acked = {one.place // PLACES for site in sites for one in site.records("pass", since=since)}
            aired = {one.place for site in sites for one in site.records("air", since=since)}
            came = {
                one.place // PLACES for to in self.pool.uppers for one in to.records("deliver", since=since)
            }
            return len(acked & aired & came) == CELLS * len(sites)

        self.pool.expect("every cell has uplink, delivery and downlink", flows)
        self.pool.expect_service(self.acks)

    def missed_slots(self, sites: list[Node], since: float) -> int:
        """Of both directions. A block that has faded, and fails, has had its slot."""
        missed = 0
        for site in sites:
            slots = defaultdict(list)
            for one in site.records("air", "pass", "fail"):
                slots[one.kind == "air", one.place].append((one.slot, one.time))
            for served in slots.values():
                missed += sum(
                    slot - last - 1 for (last, _), (slot, time) in pairwise(sorted(served)) if time > since
                )
        return missed

    def play(self) -> int:
        """Returns the slots missed."""
        pool, missed = self.pool, 0
        self.expect_traffic()
        for step in (
            self.do_nothing,
            self.double_servers_and_sites,
            self.widen_a_cell,
            self.move_a_server,
            self.drain_an_upper_node,
            self.rotate_the_keys,
        ):
            since, sites = now(), list(pool.sites)
            step()
            self.expect_traffic()
            missed += (its := self.missed_slots(sites, since))
            served = sum(site.count("air", "pass", "fail", since=since) for site in sites)
            print(f"{step.__name__.replace('_', ' ')}: {its} of {served + its} slots missed")
        for node in pool.nodes:
            assert node.log().count(" is up in life ") == 1 + self.restarted.count(node), (
                f"{node} has stopped"
            )
        for node in pool.running():
            assert (node.metric("configuration_version"), node.metric("key_version")) == (2, 3), node
        pool.judge()
        return missed


class ShortMonth(FaultTest):
    def test_month_of_changes_stops_no_other_node(self) -> None:
        Month(self.serving(new_pool(servers=2, sites=1, uppers=1)), acks=20).play()
