"""A pool that is stopped to change its size loses nothing and repeats nothing, or else refuses to start."""

import re
from collections import Counter

from harness import FaultTest, Node, Pool, edit, first_seq, now, ranpool


def forget_map(pool: Pool) -> None:
    """With every node stopped and its state removed, as 0.3.0's manual had it."""
    pool.power_off(*pool.nodes)
    if pool.etcd:
        pool.etcd.restore(None)
        pool.until("etcd answers", pool.etcd.answers)
    for folder in pool.folders():
        (folder / "joined.json").unlink(missing_ok=True)
    for node in pool.nodes:
        node.may_exit = True


def add_room_for_a_site(pool: Pool) -> None:
    for folder in pool.folders():
        edit(folder / "network.yaml", "^nodes:$", "nodes:\n  site-1: 10.9.0.100:22100")
        if (folder / "scenario.yaml").exists():
            edit(folder / "scenario.yaml", "^sites: 1$", "sites: 2")
            ranpool("upgrade", folder)
        else:
            edit(folder / "pool.yaml", "^sites: 1$", "sites: 2")
            edit(folder / "pool.yaml", "^ +site_weights:.*\n", "")


def deliveries(*uppers: Node) -> Counter[tuple[int, int]]:
    """By place and number, as a site's records have them. The history's user numbers change with the size."""
    found: Counter[tuple[int, int]] = Counter()
    for upper in uppers:
        scenario = (upper.folder / "scenario.yaml").read_text()
        sites, carriers, users = re.findall(
            r"^(?:sites|carriers_per_site|  users): (\d+)$", scenario, re.MULTILINE
        )
        for event in upper.history("deliver") + upper.history("recovered"):
            generation, place = divmod(event["user"], int(sites) * int(carriers) * int(users))
            found[place, first_seq(generation) + event["seq"]] += 1
    return found


def has_refused(pool: Pool) -> bool:
    return pool.upper.status == 2


class Growth(FaultTest):
    def test_pool_grows_while_joined_spares_hold_blocks(self) -> None:
        pool = self.serving(Pool(servers=4, spare_servers=2, etcd=True))
        first, joined = pool.servers[:2], pool.servers[2:]
        pool.add(*joined)
        pool.start(*joined)
        pool.until_map_is_read(*pool.nodes)
        pool.serve()
        pool.kill(*first)
        pool.serve()
        pool.leave_blocks_waiting()
        forget_map(pool)
        add_room_for_a_site(pool)
        since = now()
        pool.start(*first, pool.upper, pool.site)
        pool.allow(0.3, lambda: pool.upper.count("end", since=since))
        pool.command("add", *(f"{node.name}={node.address}" for node in joined), check=False)
        pool.start(*joined)
        pool.expect("every block comes", lambda: has_refused(pool) or not pool.ledger().missing())
        ledger = pool.ledger()
        self.assertEqual([ack for ack in ledger.missing() if ledger.is_passed(ack)], [])

    def stopped_with_blocks_missing(self) -> tuple[Pool, set[tuple[int, int]]]:
        pool = self.serving(Pool(servers=4, rig=["upper"]))
        holders, others = pool.servers[:2], pool.servers[2:]
        pool.kill(*others)
        pool.serve()
        pool.leave_blocks_waiting()
        acked = {(ack.place, ack.seq) for ack in pool.site.records("pass")}
        pool.power_off(pool.site, *holders)
        pool.start(pool.upper, pool.site, *others)
        pool.until("the users wait", lambda: pool.upper.metric("orphaned_users") >= 4)
        pool.until("that is synced", lambda: not pool.upper.metric("unsynced_blocks"))
        pool.stop(*pool.nodes)
        return pool, acked

    def test_pool_grows_while_blocks_are_missing(self) -> None:
        pool, acked = self.stopped_with_blocks_missing()
        forget_map(pool)
        add_room_for_a_site(pool)
        pool.start()
        pool.expect("every block comes", lambda: has_refused(pool) or acked <= deliveries(pool.upper).keys())

    def after_a_mistyped_size(self, pool: Pool) -> Pool:
        upper = self.serving(pool).upper
        pool.stop(upper)
        files = [upper.folder / name for name in ("scenario.yaml", "pool.yaml")]
        before = {file: edit(file, "^  users: 4$", "  users: 40") for file in files if file.exists()}
        upper.may_exit = True
        pool.start(upper)
        pool.until("it runs or refuses", lambda: has_refused(pool) or upper.metrics())
        pool.allow(0.05)
        pool.stop(upper)
        for file, text in before.items():
            file.write_text(text)
        upper.may_exit = False
        pool.start(upper)
        pool.expect("it runs again", upper.metrics)
        delivered = upper.metric("delivered_total")
        pool.expect("blocks come again", lambda: upper.metric("delivered_total") > delivered)
        return pool

    def test_upper_node_starts_once_with_a_mistyped_size(self) -> None:
        self.assertEqual(self.after_a_mistyped_size(Pool(rig=["upper"])).alarms(), [])

    def test_application_starts_once_with_a_mistyped_size(self) -> None:
        self.after_a_mistyped_size(Pool()).judge()

    def test_history_is_read_after_a_mistyped_size(self) -> None:
        pool = self.after_a_mistyped_size(Pool(rig=["upper"]))
        pool.stop(pool.upper)
        self.assertTrue(deliveries(pool.upper), "the history cannot be read")

    def test_pool_grows_with_its_state_kept(self) -> None:
        pool = self.serving(Pool(rig=["upper"]))
        pool.kill(pool.upper)
        pool.serve()
        pool.quiet()
        acked = {(ack.place, ack.seq) for ack in pool.site.records("pass")}
        pool.destroy(*pool.servers)
        pool.kill(pool.site)
        add_room_for_a_site(pool)
        pool.start()
        pool.expect("the third copies come", lambda: acked <= deliveries(pool.upper).keys())

    def test_count_of_upper_nodes_is_changed(self) -> None:
        pool = self.serving(Pool(sites=2, uppers=2, rig=["upper"]))
        # A short outage leaves blocks in the spools.
        pool.leave_blocks_waiting()
        pool.start()
        pool.until("they are synced", lambda: not any(site.metric("unsafe_users") for site in pool.sites))
        pool.stop(*pool.nodes)
        before = deliveries(*pool.uppers)
        self.assertTrue(before, "the history cannot be read")
        forget_map(pool)
        for folder in pool.folders():
            for file in "scenario.yaml", "pool.yaml":
                edit(folder / file, "uppers: 2$", "uppers: 1")
            edit(folder / "network.yaml", "^ +upper-1:.*\n", "")
        for site in pool.sites:
            site.turn(load=0.3)
        pool.start(*pool.servers, *pool.sites, pool.upper)
        pool.allow_service(0.3)
        pool.stop(*pool.nodes)
        after = deliveries(*pool.uppers)
        self.assertEqual(sum(after[block] - count for block, count in before.items()), 0, "blocks came twice")
