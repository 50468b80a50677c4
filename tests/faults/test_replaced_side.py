"""Old hosts that run on beyond a cut get no ACK after an `accept`, unless they were said to be off."""

from harness import FaultTest, Node, Pool


def cut_off(pool: Pool, side: list[Node]) -> None:
    pool.cut_from_etcd(*side)
    pool.cut(side, [node for node in pool.nodes if node not in side])


class ReplacedSide(FaultTest):
    def leave_behind_a_cut(self, servers: int, cut_servers: int, spares: int = 0) -> Pool:
        """The upper node is replaced from a copy of its ledger, at another address, and pages."""
        pool = self.serving(Pool(servers=servers + spares, spare_servers=spares, etcd=True))
        old = pool.upper
        pool.site.turn(load=0.05)
        side = [pool.site, old, *pool.servers[:cut_servers]]
        cut_off(pool, side)
        pool.until_synced()
        old.may_exit = True
        new = pool.replace(old, moves=True)
        pool.cut(side, [new])
        for folder in {node.folder for node in pool.nodes if node not in side}:
            book = folder / "network.yaml"
            book.write_text(book.read_text().replace(old.address, new.address))
        for server in pool.servers[cut_servers:servers]:
            pool.kill(server)
            pool.start(server)
        pool.start(new)
        pool.until("the new node pages", lambda: new.metric("runs_in_doubt"))
        pool.until("the store shows it", lambda: "ruled out" in pool.command("status").output)
        return pool

    def test_replaced_upper_node_beside_two_of_five_servers_gets_no_ack_after_an_accept(self) -> None:
        pool = self.leave_behind_a_cut(servers=5, cut_servers=2)
        pool.accept()
        pool.until("the page clears", lambda: not pool.upper.metric("runs_in_doubt"))
        self.assertFalse(pool.allow_service(0.4, 1, pool.site), "it got an ACK after its page had cleared")

    def test_accept_is_refused_while_most_servers_are_silent_until_they_are_said_to_be_off(self) -> None:
        pool = self.leave_behind_a_cut(servers=3, cut_servers=2)
        pool.serve(5, pool.site)
        refused = pool.command("accept", check=False)
        self.assertEqual(refused.status, 2)
        self.assertIn("servers 0-1", refused.output)
        self.assertIn("--powered-off", refused.output)
        self.assertFalse(pool.allow(0.2, lambda: not pool.upper.metric("runs_in_doubt")))
        pool.power_off(*(node for node in pool.nodes if node not in (pool.upper, pool.servers[2])))
        pool.command("accept", "--powered-off")
        pool.expect("the page clears", lambda: not pool.upper.metric("runs_in_doubt"))

    def test_spare_that_joins_during_the_cut_lifts_no_refusal_of_accept(self) -> None:
        pool = self.leave_behind_a_cut(servers=3, cut_servers=2, spares=1)
        spare = pool.servers[3]
        pool.add(spare)
        pool.start(spare)
        pool.until_map_is_read(pool.upper, spare)
        pool.allow(0.4)
        self.assertEqual(pool.command("accept", check=False).status, 2)
