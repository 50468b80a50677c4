"""A server's or a site's new folder retires the last, which hands over its blocks and stops."""

import re
from pathlib import Path

from harness import FaultTest, Node, Pool, now, run
from test_turns import name_host


def is_retired(pool: Pool, node: Node) -> bool:
    folder_id = (node.folder / f"{node.name}.id").read_text().strip()
    return folder_id in pool.command("status", "--json").output


def until_entered(pool: Pool, node: Node) -> None:
    """Until the store has its folder's id."""
    assert pool.etcd
    text = pool.etcd.text
    file, key = node.folder / f"{node.name}.id", f"/turns/{pool.epoch_s}000000000"
    pool.until(f"{node} is entered", lambda: file.read_text().strip() in text(key))


def move(pool: Pool, old: Node) -> Node:
    until_entered(pool, old)
    pool.power_off(old)
    return retire(pool, old)


def retire(pool: Pool, old: Node) -> Node:
    new = pool.replace(old)
    pool.start(new)
    pool.expect("the old folder is retired", lambda: is_retired(pool, old))
    return new


class RetiredFolders(FaultTest):
    def expect_it_to_stop(self, pool: Pool, old: Node) -> None:
        pool.network.give_address(old.host)
        old.may_exit = True
        pool.start(old)
        pool.expect("the old one stops", lambda: not old.is_running)
        self.assertEqual(old.reap(), 4)

    def move_back(self, pool: Pool, old: Node) -> None:
        new = move(pool, old)
        pool.expect_service(100)
        pool.stop(new)
        since = now()
        self.expect_it_to_stop(pool, old)
        self.assertEqual(old.count("pass", since=since), 0)
        Path(re.findall(r"remove (\S+), and start", old.log())[-1]).unlink()
        old.may_exit = False
        pool.start(old)
        pool.expect_service(50, old if old.kind == "site" else pool.site)
        pool.expect("the second folder is retired", lambda: is_retired(pool, new))
        pool.judge()

    def test_server_moves_back_to_its_first_host_as_the_message_says(self) -> None:
        pool = self.serving(Pool(servers=2, etcd=True))
        self.move_back(pool, pool.servers[0])

    def test_site_moves_back_to_its_first_host_as_the_message_says(self) -> None:
        pool = self.serving(Pool(etcd=True))
        self.move_back(pool, pool.site)

    def test_retired_server_hands_over_the_last_copies(self) -> None:
        pool = self.serving(Pool(servers=2, etcd=True))
        old, other = pool.servers
        pool.leave_blocks_waiting()
        until_entered(pool, old)
        pool.power_off(old)
        # Before the replacement starts, or it would be given new copies.
        pool.destroy(pool.site, other)
        pool.start(other)
        new = retire(pool, old)
        pool.site.turn(load=0.3)
        pool.start()
        pool.expect_service()
        pool.expect("the loss that cannot be ruled out pages", pool.pages)
        self.assertTrue(pool.ledger().missing())
        pool.stop(new)
        self.expect_it_to_stop(pool, old)
        pool.network.give_address(new.host)
        pool.start(new)
        pool.judge(may_alarm=True, may_be_late=True)

    def test_server_is_started_from_a_new_folder_beside_the_one_with_the_address(self) -> None:
        pool = self.serving(Pool(etcd=True))
        first = pool.servers[0]
        until_entered(pool, first)
        second = pool.replace(first)
        # It shares the store's folder, and is plugged into nothing.
        pool.unplug(second)
        pool.network.give_address(first.host)
        pool.start(second)
        pool.allow(0.3)
        self.assertFalse(is_retired(pool, first))
        pool.judge()

    def test_replaced_clone_of_a_site_boots_while_its_replacement_is_cut_off(self) -> None:
        """The two have one folder, so whoever has the address serves."""
        pool = self.use(Pool(etcd=True))
        old = pool.site
        name_host(old, "left")
        pool.start()
        pool.serve()
        pool.until_synced()
        pool.unplug(old)
        new = pool.replace(old)
        new.folder = old.folder
        name_host(new, "right")
        pool.start(new)
        pool.serve(100, new)
        pool.power_off(old)
        pool.unplug(new)
        pool.plug(old)
        pool.network.give_address(old.host)
        pool.start(old)
        pool.expect_service(100, old)
        pool.stop(old)
        pool.plug(new)
        pool.network.give_address(new.host)
        pool.expect_service(100, new)
        pool.judge(may_be_late=True)

    def test_replaced_server_with_a_read_only_folder_boots(self) -> None:
        """It has no id, so it serves while it has the address, and its replacement runs on."""
        pool = self.use(Pool(servers=2, etcd=True, settings={"history.mb": "off"}))
        old = pool.servers[0]
        run("mount", "--bind", "-o", "ro", old.folder, old.folder)
        pool.start()
        pool.serve()
        pool.expect("it says so", lambda: "has no folder id" in old.log())
        pool.power_off(old)
        new = pool.replace(old)
        pool.start(new)
        pool.expect_service(100)
        until_entered(pool, new)
        pool.network.give_address(old.host)
        pool.start(old)
        pool.expect_service(200)
        pool.stop(old)
        pool.network.give_address(new.host)
        pool.expect_service(200)
        self.assertFalse(is_retired(pool, new))
        pool.judge()

    def test_server_is_installed_anew_while_another_and_the_upper_node_are_down(self) -> None:
        pool = self.serving(Pool())
        pool.power_off(pool.upper, pool.servers[0])
        pool.destroy(pool.servers[1])
        pool.start(pool.servers[1])
        pool.expect_service(10)
        pool.start()
        pool.judge()
