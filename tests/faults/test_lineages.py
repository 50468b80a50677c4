"""Of two folders that have run a node, the later one has its place, until the operator says otherwise."""

import re
import shutil
import sys
from collections.abc import Callable
from pathlib import Path

from harness import FaultTest, Node, Pool, edit, now, open_bug, run


def move(pool: Pool, old: Node) -> Node:
    """To a new host, which serves for a while."""
    if old.is_running:
        pool.until_synced()
    peers = [server for server in pool.servers if server.is_running and server is not old]

    def saved_lineages() -> set[str]:
        files = [file for peer in peers for file in peer.folder.glob("lineage/*.txt")]
        return {it for file in files for it in re.findall(rf"(?m)^{old.name} (\d+)", file.read_text())}

    pool.until("a peer has saved the old one", saved_lineages)
    pool.power_off(old)
    earlier = saved_lineages()
    new = pool.replace(old)
    shutil.copytree(old.folder / "lineage", new.folder / "lineage")
    pool.start(new)
    # The others give service without it.
    pool.until("a peer has saved the new one", lambda: saved_lineages() - earlier)
    pool.expect_service(100)
    return new


def name_host(node: Node, name: str) -> None:
    """For its later starts. All hosts have this machine's id."""
    rename = "import os, socket, sys; socket.sethostname(sys.argv[1]); os.execv(sys.argv[2], sys.argv[2:])"
    node.wrapper = ["unshare", "--uts", sys.executable, "-c", rename, name]


class Lineages(FaultTest):
    def test_replaced_host_boots_first_after_a_power_cut(self) -> None:
        pool = self.serving(Pool())
        old = pool.upper
        new = move(pool, old)
        pool.power_off(new, *pool.servers)
        pool.network.give_address(old.host)
        old.may_exit = True
        since = now()
        pool.start(*pool.servers, old)
        pool.expect("the old one stops", lambda: not old.is_running)
        self.assertEqual(old.count("deliver", "in_doubt", "gap", "end", since=since), 0)
        pool.network.give_address(new.host)
        pool.start(new)
        pool.expect_service()
        pool.judge()

    def test_node_moves_back_to_its_first_host_as_the_message_says(self) -> None:
        pool = self.serving(Pool(servers=2))
        self.move_back(pool, pool.servers[0])

    def move_back(self, pool: Pool, old: Node) -> None:
        pool.stop(move(pool, old))
        pool.network.give_address(old.host)
        old.may_exit = True
        pool.start(old)
        pool.expect("the old one stops", lambda: not old.is_running)
        self.assertEqual(old.reap(), 4)
        Path(re.findall(r"remove (\S+), and start", old.log())[-1]).unlink()
        old.may_exit = False
        pool.start(old)
        pool.expect_service()
        pool.judge()

    def expect_the_old_host_takes_nothing(self, pool: Pool, old: Node, *others: Node) -> None:
        pool.network.give_address(old.host)
        old.may_exit = True
        since = now()
        pool.start(old, *others)
        pool.allow(0.4)
        self.assertEqual(old.count("deliver", "in_doubt", "gap", "end", since=since), 0)

    def test_replaced_host_boots_beside_the_other_server_of_two(self) -> None:
        pool, old = self.boot_beside_the_other_server_of_two(site_reboots=False)
        pool.expect("its log says why", lambda: "met a replacement" in old.log())

    @open_bug("L60")
    def test_replaced_host_boots_beside_the_other_server_of_two_and_a_rebooted_site(self) -> None:
        self.boot_beside_the_other_server_of_two(site_reboots=True)

    def boot_beside_the_other_server_of_two(self, site_reboots: bool) -> tuple[Pool, Node]:
        pool = self.serving(Pool(servers=2))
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
        return pool, old

    def test_replaced_host_boots_beside_a_server_that_missed_the_replacement(self) -> None:
        pool = self.serving(Pool())
        old, server = pool.upper, pool.servers[0]
        pool.until_synced()
        pool.leave_blocks_waiting()
        pool.power_off(server)
        pool.site.turn(load=0.3)
        pool.power_off(move(pool, old), *pool.servers[1:])
        self.expect_the_old_host_takes_nothing(pool, old, server)

    def replace_on_a_shared_folder(self, name_of: Callable[[Node], str]) -> None:
        pool = self.use(Pool())
        for node in pool.nodes:
            node.folder = pool.folder
            name_host(node, name_of(node))
        pool.start()
        pool.serve()
        lineage = pool.folder / "lineage"
        pool.until("all have saved", lambda: len(list(lineage.glob("*.txt"))) == len(pool.nodes))
        pool.until_synced()
        old = pool.upper
        pool.power_off(old)
        new = pool.replace(old)
        new.folder, new.may_exit = pool.folder, True
        name_host(new, name_of(new))
        pool.start(new)
        pool.until("it delivers", lambda: new.count("deliver", since=new.started) > 100)
        self.expect_the_old_host_takes_nothing(pool, old)
        self.assertTrue(new.is_running)

    def test_replaced_host_boots_where_all_share_a_folder_and_a_machine_id(self) -> None:
        self.replace_on_a_shared_folder(lambda node: node.label)

    @open_bug("L68")
    def test_replaced_host_boots_that_has_its_replacements_id_and_name(self) -> None:
        self.replace_on_a_shared_folder(lambda node: node.name)

    def test_replaced_clone_boots_on_a_folder_that_only_upper_nodes_share(self) -> None:
        pool = self.use(Pool())
        old = pool.upper
        name_host(old, "active")
        pool.start()
        pool.serve()
        pool.until_synced()
        pool.power_off(old)
        new = pool.replace(old)
        new.folder = old.folder
        name_host(new, "standby")
        pool.start(new)
        pool.until("it delivers", lambda: new.count("deliver", since=new.started) > 100)
        pool.power_off(new)
        pool.serve(20)
        self.expect_the_old_host_takes_nothing(pool, old)
        pool.expect("the old one stops", lambda: not old.is_running)
        self.assertIn("under another host name", old.log())
        pool.power_off(old)
        pool.network.give_address(new.host)
        pool.start(new)
        pool.expect_service()
        pool.judge()

    def test_replaced_clone_boots_on_a_folder_that_an_earlier_pool_has_used(self) -> None:
        pool = self.use(Pool())
        old = pool.upper
        books = [folder / "network.yaml" for folder in pool.folders()]
        earlier = f"epoch_ns: {(pool.epoch_s - 50) * 10**9}"
        today = {book: edit(book, r"^epoch_ns: \d+", earlier) for book in books}
        name_host(old, "left")
        # The earlier pool's application has files of its own.
        own = [word for word in old.command() if not str(word).startswith(("record=", "cursors="))]
        old.other_command = [*own, f"record={old.host.disk}/record-0", f"cursors={old.host.disk}/cursors-0"]
        pool.start(*pool.servers, old)
        pool.until("it has saved", lambda: any(old.folder.glob("lineage/*.txt")))
        pool.power_off(*pool.servers, old)
        for book, text in today.items():
            book.write_text(text)
        old.other_command = []
        name_host(old, "right")
        pool.start()
        pool.serve()
        pool.until_synced()
        pool.power_off(old)
        new = pool.replace(old)
        new.folder = old.folder
        name_host(new, "left")
        pool.start(new)
        pool.until("it delivers", lambda: new.count("deliver", since=new.started) > 100)
        pool.power_off(new)
        pool.serve(20)
        self.expect_the_old_host_takes_nothing(pool, old)

    @open_bug("L93")
    def test_replaced_clone_of_a_site_boots_while_its_replacement_is_cut_off(self) -> None:
        pool = self.use(Pool())
        old = pool.site
        name_host(old, "left")
        pool.start()
        pool.serve()
        pool.until_synced()
        pool.unplug(old)
        new = pool.replace(old)
        old.may_exit = new.may_exit = True
        new.folder = old.folder
        name_host(new, "right")
        pool.start(new)
        pool.serve(100, new)
        pool.power_off(old)
        pool.unplug(new)
        pool.plug(old)
        pool.network.give_address(old.host)
        since = now()
        pool.start(old)
        pool.allow(0.5, lambda: old.count("pass", since=since))
        self.assertEqual(old.count("pass", since=since), 0)

    def test_start_under_another_host_name_is_refused(self) -> None:
        pool = self.use(Pool(rig=["upper"]))
        upper = pool.upper
        name_host(upper, "host")
        pool.start()
        pool.until("it syncs", lambda: upper.metric("delivered_total") > 50)
        pool.stop(upper)
        name_host(upper, "box")
        upper.may_exit, upper.options = True, ["--spool", upper.host.disk / "typo"]
        pool.start(upper)
        pool.until("it is refused", lambda: not upper.is_running)
        self.assertEqual(upper.reap(), 2)
        name_host(upper, "host")
        upper.may_exit, upper.options = False, []
        pool.start(upper)
        pool.expect_service()

    def test_dry_run_foresees_a_lineage_that_stops_an_upper_node(self) -> None:
        pool = self.use(Pool(rig=["upper"], settings={"history.mb": "off"}))
        upper = pool.upper
        upper.options = ["--spool", upper.host.small_disk("cursors", 8)]

        def dry_run(name: str) -> int:
            name_host(upper, name)
            words = [*upper.wrapper, *upper.command(), *upper.options, "--dry-run"]
            return upper.host.run(*words, check=False).status

        def dry_runs_if_read_only(*names: str) -> list[int]:
            run("mount", "--bind", "-o", "ro", upper.folder, upper.folder)
            statuses = [dry_run(name) for name in names]
            run("umount", upper.folder)
            return statuses

        self.assertEqual(dry_runs_if_read_only("first"), [2])
        for name in "first", "second":
            self.assertEqual(dry_run(name), 0)
            pool.start()
            pool.until("it runs", upper.metrics)
            pool.until("it has saved", lambda: any(upper.folder.glob("lineage/*.txt")))
            pool.expect_service(100)
            pool.stop(upper)
        self.assertEqual(dry_runs_if_read_only("first", "second", "third"), [4, 0, 2])

    @open_bug("O34")
    def test_upper_node_has_a_new_host_name_at_each_start(self) -> None:
        pool = self.use(Pool())
        upper = pool.upper
        entries = []
        for start in range(4):
            name_host(upper, f"container-{start}")
            pool.start()
            pool.until("it delivers", lambda: upper.count("deliver", since=upper.started) >= 20)
            pool.kill(upper)
            entries.append(sum(path.suffix != ".draft" for path in (upper.folder / "lineage").iterdir()))
        self.assertEqual(entries[-1], entries[1])

    def test_upper_nodes_host_gets_its_name_back_as_the_message_says(self) -> None:
        pool = self.use(Pool())
        upper = pool.upper

        def start_as(name: str) -> None:
            pool.power_off(upper)
            name_host(upper, name)
            pool.start(upper)

        def expect_blocks() -> None:
            pool.expect("it delivers", lambda: upper.count("deliver", since=upper.started) >= 20)

        pool.start(*pool.servers, pool.site)
        for name in "first", "second", "second":
            start_as(name)
            expect_blocks()
        upper.may_exit = True
        for name in "first", "second":
            start_as(name)
            pool.expect("it stops", lambda: not upper.is_running)
            Path(re.findall(r"remove (\S+), and start", upper.log())[-1]).unlink()
            start_as(name)
            expect_blocks()
        pool.judge()

    def test_renamed_host_keeps_its_lineage(self) -> None:
        pool = self.serving(Pool())
        server = pool.servers[0]
        for name in "first", "second", "first":
            pool.until("it has saved", lambda: any(server.folder.glob("lineage/*.txt")))
            pool.power_off(server)
            name_host(server, name)
            pool.start(server)
            pool.until("it runs", server.metrics)
            pool.expect_service(200)
        self.assertEqual(len(list(server.folder.glob("lineage/*.txt"))), 1)
        pool.judge()

    @open_bug("H59")
    def test_host_is_renamed_and_gets_its_name_back(self) -> None:
        pool = self.use(Pool(servers=4, one_host=True))
        upper, late = pool.upper, pool.servers[-1]
        others = [node for node in pool.nodes if node is not late]

        def have_saved(nodes: list[Node]) -> bool:
            return all(any(pool.folder.glob(f"lineage/{node.name}-*.txt")) for node in nodes)

        for node in others:
            name_host(node, "first")
        pool.start(*others)
        pool.serve()
        pool.until("they have saved", lambda: have_saved(others))
        name_host(late, "second")
        pool.start(late)
        pool.until("it has saved", lambda: have_saved([late]))
        for name in "second", "first":
            pool.stop(upper)
            name_host(upper, name)
            pool.start(upper)
            pool.expect("it delivers", lambda: upper.count("deliver", since=upper.started) >= 50)
        pool.judge()

    def test_replaced_host_that_could_not_save_its_lineage_boots(self) -> None:
        pool = self.use(Pool())
        old = pool.upper
        old.host.fail_disk("lineage", writes=True, syncs=True)
        pool.start()
        pool.serve()
        pool.power_off(move(pool, old))
        pool.serve(20)
        self.expect_the_old_host_takes_nothing(pool, old)

    def test_node_that_could_not_save_its_lineage_moves_back_as_the_message_says(self) -> None:
        pool = self.use(Pool())
        old = pool.servers[0]
        old.host.fail_disk("lineage", writes=True, syncs=True)
        pool.start()
        pool.serve()
        pool.until(
            "it has left a link", lambda: any(path.suffix == ".lineage" for path in old.folder.iterdir())
        )
        self.move_back(pool, old)

    def test_replaced_host_with_a_read_only_folder_boots(self) -> None:
        pool = self.use(Pool(settings={"history.mb": "off"}))
        old = pool.upper
        (old.folder / "lineage").mkdir()
        run("mount", "--bind", "-o", "ro", old.folder, old.folder)
        pool.start()
        pool.until("it says so", lambda: "Read-only file system" in old.log())
        pool.allow_service(0.3)
        pool.power_off(old)
        new = pool.replace(old)
        pool.start(new)
        pool.expect("the new one delivers", lambda: new.count("deliver", since=new.started) > 100)
        pool.power_off(new)
        pool.serve(20)
        self.expect_the_old_host_takes_nothing(pool, old)
        pool.power_off(old)
        pool.network.give_address(new.host)
        pool.start(new)
        pool.expect_service()
        pool.judge()

    def test_upper_node_serves_once_its_read_only_folder_has_a_disk_for_lineages(self) -> None:
        pool = self.use(Pool(settings={"history.mb": "off"}))
        upper = pool.upper
        (upper.folder / "lineage").mkdir()
        run("mount", "--bind", "-o", "ro", upper.folder, upper.folder)
        pool.start()
        pool.expect("it says why it waits", lambda: "takes no block" in upper.log())
        run("mount", "-t", "tmpfs", "disk", upper.folder / "lineage")
        pool.expect("it delivers", lambda: upper.count("deliver") > 50)
        pool.judge()

    @open_bug("H62")
    def test_replaced_server_with_a_read_only_folder_boots(self) -> None:
        pool = self.use(Pool(settings={"history.mb": "off"}))
        old = pool.servers[0]
        (old.folder / "lineage").mkdir()
        run("mount", "--bind", "-o", "ro", old.folder, old.folder)
        pool.start()
        pool.serve()
        pool.stop(move(pool, old))
        pool.network.give_address(old.host)
        old.may_exit = True
        pool.start(old)
        has_stopped = pool.allow(0.3, lambda: not old.is_running)
        pool.judge()
        self.assertTrue(has_stopped)

    @open_bug("H55")
    def test_server_is_installed_anew_while_another_and_the_upper_node_are_down(self) -> None:
        pool = self.serving(Pool())
        pool.power_off(pool.upper, pool.servers[0])
        pool.destroy(pool.servers[1])
        pool.start(pool.servers[1])
        self.assertTrue(pool.allow_service(0.6, 10))
