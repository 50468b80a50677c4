"""Of two ledgers of a site, the one that took the last turn has its place, until another is adopted."""

import sys

from harness import FaultTest, Node, Pool, edit, now, run

CALLS = ("deliver", "in_doubt", "recovered", "gap", "end")


def move(pool: Pool, old: Node) -> Node:
    """To a new host, which serves for a while."""
    if old.is_running:
        pool.until_synced()
    pool.power_off(old)
    new = pool.replace(old)
    pool.start(new)
    pool.expect("the new one delivers", lambda: new.count("deliver", since=new.started) > 100)
    return new


def name_host(node: Node, name: str) -> None:
    """For its later starts. All hosts have this machine's id."""
    rename = "import os, socket, sys; socket.sethostname(sys.argv[1]); os.execv(sys.argv[2], sys.argv[2:])"
    node.wrapper = ["unshare", "--uts", sys.executable, "-c", rename, name]


class Turns(FaultTest):
    def expect_the_old_host_takes_nothing(self, pool: Pool, old: Node, *others: Node) -> None:
        pool.network.give_address(old.host)
        old.may_exit = True
        since = now()
        pool.start(old, *others)
        pool.expect("the old one stops", lambda: not old.is_running)
        self.assertEqual(old.reap(), 4)
        self.assertIn("ranpool pool adopt", old.log())
        self.assertEqual(old.count(*CALLS, since=since), 0)

    def carry_on(self, pool: Pool) -> None:
        """With the replacement, and all others."""
        pool.network.give_address(pool.upper.host)
        pool.start()
        pool.expect_service()

    def test_replaced_host_boots_first_after_a_power_cut(self) -> None:
        pool = self.serving(Pool(etcd=True))
        old = pool.upper
        pool.power_off(move(pool, old), *pool.servers)
        self.expect_the_old_host_takes_nothing(pool, old, *pool.servers)
        self.carry_on(pool)
        pool.judge()

    def test_upper_node_moves_back_to_its_old_ledger_as_the_message_says(self) -> None:
        pool = self.serving(Pool(etcd=True))
        old = pool.upper
        pool.stop(move(pool, old))
        self.expect_the_old_host_takes_nothing(pool, old)
        pool.adopt(old)
        self.assertRegex(pool.command("status").output, "sites +adopted +0")
        pool.uppers[0] = pool.upper = old
        old.may_exit = False
        pool.start(old)
        pool.expect("it delivers", lambda: old.count("deliver", since=old.started) > 50)
        self.assertIn(f"{old}: ledgers_behind is 1", pool.pages())
        pool.accept(old)
        pool.expect("the page clears", lambda: not pool.pages())
        self.assertNotIn("adopted", pool.command("status").output)
        pool.judge(named_loss_from=0)

    def test_replaced_host_boots_beside_the_other_server_of_two(self) -> None:
        self.boot_beside_the_other_server_of_two(site_reboots=False)

    def test_replaced_host_boots_beside_the_other_server_of_two_and_a_rebooted_site(self) -> None:
        self.boot_beside_the_other_server_of_two(site_reboots=True)

    def boot_beside_the_other_server_of_two(self, site_reboots: bool) -> None:
        pool = self.serving(Pool(servers=2, etcd=True))
        old, (unaware, aware) = pool.upper, pool.servers
        pool.leave_blocks_waiting()
        pool.power_off(unaware)
        new = pool.replace(old)
        since = now()
        pool.start(new)
        pool.until("the replacement delivers", lambda: new.count("deliver", since=since) >= 20)
        pool.power_off(new, aware)
        if site_reboots:
            pool.power_off(pool.site)
            pool.start(pool.site)
            # With one server, the time is taken only after a second.
            pool.start(unaware)
            pool.until("the site has the time", lambda: not pool.site.metric("clock_unset"))
        self.expect_the_old_host_takes_nothing(pool, old, *([] if site_reboots else [unaware]))
        pool.site.turn(load=0.3)
        self.carry_on(pool)
        pool.judge(may_alarm=site_reboots)

    def test_replaced_host_boots_beside_a_server_that_missed_the_replacement(self) -> None:
        pool = self.serving(Pool(etcd=True))
        old, server = pool.upper, pool.servers[0]
        pool.until_synced()
        pool.leave_blocks_waiting()
        pool.power_off(server)
        pool.site.turn(load=0.3)
        pool.power_off(move(pool, old), *pool.servers[1:])
        self.expect_the_old_host_takes_nothing(pool, old, server)

    def test_replaced_host_boots_that_has_its_replacements_id_and_name(self) -> None:
        pool = self.use(Pool(etcd=False))
        for node in pool.nodes:
            node.folder = pool.folder
            name_host(node, node.name)
        pool.start()
        pool.serve()
        pool.until_synced()
        old = pool.upper
        pool.power_off(old)
        new = pool.replace(old)
        new.folder = pool.folder
        name_host(new, new.name)
        pool.start(new)
        pool.until("it delivers", lambda: new.count("deliver", since=new.started) > 100)
        self.expect_the_old_host_takes_nothing(pool, old)
        self.carry_on(pool)
        pool.judge()

    def test_replaced_clone_boots_on_a_folder_that_only_upper_nodes_share(self) -> None:
        pool = self.serving(Pool())
        old = pool.upper
        pool.until_synced()
        pool.power_off(old)
        new = pool.replace(old)
        new.folder = old.folder
        pool.start(new)
        pool.until("it delivers", lambda: new.count("deliver", since=new.started) > 100)
        pool.power_off(new)
        pool.serve(20)
        self.expect_the_old_host_takes_nothing(pool, old)
        self.carry_on(pool)
        pool.judge()

    def test_upper_node_finds_the_turns_of_an_earlier_pool(self) -> None:
        pool = self.serving(Pool(one_host=True))
        pool.stop(pool.upper)
        turns = pool.folder / "pool-turns.json"
        own = edit(turns, r'"epoch_ns":\d+', '"epoch_ns":1')
        pool.start(pool.upper)
        pool.expect("the log says why it waits", lambda: "another pool" in pool.upper.log())
        turns.write_text(own)
        pool.expect("it delivers", lambda: pool.upper.count("deliver", since=pool.upper.started) > 50)
        pool.judge()

    def test_upper_node_has_a_new_host_name_at_each_start(self) -> None:
        pool = self.use(Pool())
        upper = pool.upper
        entries = []
        for start in range(4):
            name_host(upper, f"container-{start}")
            pool.start()
            pool.until("it delivers", lambda: upper.count("deliver", since=upper.started) >= 20)
            pool.kill(upper)
            files = [path.relative_to(upper.folder) for path in upper.folder.rglob("*")]
            entries.append(
                {f for f in files if f.parts[0] not in ("facts", "history") and f.suffix != ".draft"}
            )
        self.assertEqual(entries[-1], entries[1])

    def test_host_is_renamed_and_gets_its_name_back(self) -> None:
        pool = self.use(Pool(servers=4, one_host=True))
        upper, late = pool.upper, pool.servers[-1]
        others = [node for node in pool.nodes if node is not late]
        for node in others:
            name_host(node, "first")
        pool.start(*others)
        pool.serve()
        name_host(late, "second")
        pool.start(late)
        pool.until("it runs", late.metrics)
        for name in "second", "first":
            for node in pool.servers[0], pool.site, upper:
                pool.stop(node)
                name_host(node, name)
                pool.start(node)
                pool.expect_service()
            pool.expect("it delivers", lambda: upper.count("deliver", since=upper.started) >= 50)
        pool.judge()

    def test_replaced_host_with_a_read_only_folder_boots(self) -> None:
        pool = self.use(Pool(etcd=True, settings={"history.mb": "off"}))
        old = pool.upper
        run("mount", "--bind", "-o", "ro", old.folder, old.folder)
        pool.start()
        pool.expect_service()
        pool.power_off(move(pool, old))
        pool.serve(20)
        self.expect_the_old_host_takes_nothing(pool, old)
        self.carry_on(pool)
        pool.judge()
