"""A spare that has joined is a member like the first ones (P88, P94)."""

import shutil
import socket
from collections.abc import Callable

from harness import FaultTest, Node, Pool, edit
from test_growth import add_room_for_a_site


class JoinedSpares(FaultTest):
    def join_the_spare(self, pool: Pool) -> Node:
        spare = pool.servers[-1]
        pool.add(spare)
        pool.start(spare)
        pool.until_map_is_read(*pool.nodes)
        pool.expect("it is ready", lambda: spare.get("/readyz")[0] == 200)
        return spare

    def with_a_joined_spare(self) -> tuple[Pool, Node]:
        pool = self.serving(Pool(servers=4, spare_servers=1, etcd=True))
        return pool, self.join_the_spare(pool)

    def test_grown_pool_starts_after_a_spare_has_joined(self) -> None:
        pool, _ = self.with_a_joined_spare()
        pool.drain(pool.site)
        pool.stop(*pool.nodes)
        pool.power_off(*pool.nodes)
        assert pool.etcd
        pool.etcd.restore(None)
        pool.until("etcd answers", pool.etcd.answers)
        add_room_for_a_site(pool)
        pool.start()
        pool.expect_service()

    def test_removed_spare_is_not_expected_to_answer(self) -> None:
        pool, spare = self.with_a_joined_spare()
        pool.drain(spare)
        pool.command("remove", spare)
        pool.stop(spare)
        # RanpoolNodeDown leaves out those that this names.
        pool.expect("a node names it", lambda: any(node.metrics().get("spare") for node in pool.running()))

    def test_joined_spare_restarts_while_the_map_is_away(self) -> None:
        pool, spare = self.with_a_joined_spare()
        assert pool.etcd
        pool.etcd.stop()
        pool.kill(spare, *pool.servers[:2])
        pool.start(spare)
        pool.expect_service(200)

    def test_spare_is_ready_only_once_it_serves_without_the_map(self) -> None:
        pool = self.serving(Pool(servers=4, spare_servers=1, etcd=True))
        spare = pool.servers[-1]
        pool.add(spare)
        pool.until_map_is_read(*pool.running())
        heal = pool.cut_from_etcd(pool.upper)
        pool.start(spare)
        pool.until_map_is_read(spare)
        pool.expect("it logs whom it awaits", lambda: "site-0 to confirm a roll that has it" in spare.log())
        status, causes = spare.get("/readyz")
        self.assertEqual(status, 503, "the site may not use it yet")
        self.assertIn("it waits for site-0", causes)
        heal()
        pool.expect("it is ready", lambda: spare.get("/readyz")[0] == 200)
        pool.cut_from_etcd(*pool.nodes)
        pool.kill(*pool.servers[:2])
        self.assertTrue(pool.allow_service(1, 200), "the site does not use the spare")

    def list_as_spares(self, pool: Pool, servers: list[Node]) -> None:
        for folder in pool.folders():
            for server in servers:
                edit(folder / "network.yaml", rf"^  {server.name}: .*\n", "")
            edit(folder / "network.yaml", "^nodes:$", f"spares: {servers}\nnodes:")
        pool.spares = servers

    def test_holders_are_listed_as_spares_and_added_again(self) -> None:
        self.list_holders_as_spares(lambda pool, holders: pool.add(*holders))

    def test_holders_are_listed_as_spares_and_added_again_one_at_a_time(self) -> None:
        def add(pool: Pool, holders: list[Node]) -> None:
            # This writes both into the map as spares.
            pool.command("advance", pool.map_version())
            for holder in holders:
                pool.allow(0.3, lambda: pool.upper.count("end"))
                pool.add(holder)

        self.list_holders_as_spares(add)

    def test_holders_are_listed_as_spares_beside_an_upper_node_in_a_new_folder(self) -> None:
        self.list_holders_as_spares(lambda pool, holders: pool.add(*holders), keeps_folder=False)

    def list_holders_as_spares(
        self, add: Callable[[Pool, list[Node]], None], keeps_folder: bool = True
    ) -> None:
        pool = self.serving(Pool(servers=4, etcd=True))
        others, holders = pool.servers[:2], pool.servers[2:]
        pool.kill(*others)
        pool.serve()
        pool.leave_blocks_waiting()
        pool.power_off(*pool.nodes)
        if not keeps_folder:
            shutil.rmtree(pool.upper.folder)
            pool.install(pool.upper.host)
        self.list_as_spares(pool, holders)
        pool.site.turn(load=0.3)
        pool.start()
        pool.expect_service()
        pool.allow(0.2, lambda: pool.upper.count("end"))
        add(pool, holders)
        pool.start()
        pool.expect("the users end", lambda: pool.upper.count("end") >= 4)
        pool.judge(may_alarm=True, may_be_late=True)

    def test_removed_servers_are_listed_as_spares(self) -> None:
        pool = self.serving(Pool(servers=4, etcd=True))
        removed = pool.servers[2:]
        pool.drain(*removed)
        pool.command("remove", *removed)
        pool.until_map_is_read(*pool.nodes)
        pool.leave_blocks_waiting()
        pool.power_off(*pool.nodes)
        self.list_as_spares(pool, removed)
        pool.site.turn(load=0.3)
        pool.start()
        pool.expect("the users end", lambda: pool.upper.count("end") >= 4)
        pool.expect_service()
        pool.judge(may_alarm=True)

    def test_dead_servers_are_listed_as_spares_and_then_removed(self) -> None:
        pool = self.serving(Pool(servers=4, etcd=True))
        dead = pool.servers[2:]
        pool.drain(*dead)
        pool.until_map_is_read(*pool.nodes)
        pool.add(*dead)
        pool.until_map_is_read(*pool.nodes)
        pool.serve()
        pool.quiet()
        pool.settle()
        pool.until_synced()
        pool.power_off(*pool.nodes)
        self.list_as_spares(pool, dead)
        pool.site.turn(load=0.3)
        pool.start()
        pool.command("remove", *dead, "--force")
        pool.expect("the users end", lambda: pool.upper.count("end") >= 4)
        pool.expect_service()
        pool.judge(may_alarm=True)

    def test_servers_are_removed_and_listed_as_spares_while_all_hosts_are_off(self) -> None:
        pool = self.serving(Pool(servers=4, etcd=True))
        dead = pool.servers[2:]
        pool.serve(200)
        pool.quiet()
        pool.settle()
        pool.until_synced()
        pool.power_off(*pool.nodes)
        pool.command("remove", *dead, "--force")
        self.list_as_spares(pool, dead)
        # This writes the map from an edited folder.
        pool.command("advance", pool.map_version())
        pool.site.turn(load=0.3)
        pool.start()
        pool.expect("the users end", lambda: pool.upper.count("end") >= 4)
        pool.expect_service()
        pool.judge(may_alarm=True)

    def test_spare_site_is_given_the_address_of_a_removed_one(self) -> None:
        pool = self.serving(Pool(sites=3, spare_sites=2, etcd=True))
        removed, spare = pool.sites[1:]
        pool.add(removed)
        pool.command("remove", removed, "--force")
        refusal = pool.command("add", f"{spare.name}={removed.address}", check=False)
        self.assertEqual(refusal.status, 2)
        self.assertIn(f"is the address of {removed.name}", refusal.output)

    def with_a_removed_spare(self) -> tuple[Pool, Node]:
        pool, spare = self.with_a_joined_spare()
        pool.until("it is noted", (spare.folder / "joined.json").exists)
        pool.drain(spare)
        pool.stop(spare)
        pool.command("remove", spare)
        return pool, spare

    def expect_it_to_serve(self, pool: Pool, spare: Node) -> None:
        pool.expect("it answers at its new address", spare.metrics)
        pool.until_map_is_read(*pool.nodes)
        pool.kill(*pool.servers[:2])
        pool.expect_service(200)
        pool.judge()

    def test_joined_spares_host_gets_another_address(self) -> None:
        pool, spare = self.with_a_removed_spare()
        spare.host.run("ip", "addr", "flush", "dev", "eth0")
        spare.host.address = "10.9.0.77"
        spare.host.run("ip", "addr", "add", f"{spare.host.address}/24", "dev", "eth0")
        pool.command("add", f"{spare.name}={spare.address}")
        pool.start(spare)
        self.expect_it_to_serve(pool, spare)

    def test_joined_spare_is_given_another_port(self) -> None:
        pool, spare = self.with_a_removed_spare()
        spare.port += 500
        pool.command("add", f"{spare.name}={spare.address}")
        self.assertIn(spare.address, spare.host.run(*spare.command(), "--dry-run").output)
        spare.may_exit = True
        pool.start(spare)
        pool.expect("it exits, to be started again", lambda: not spare.is_running)
        self.assertEqual(spare.reap(), 3)
        pool.start(spare)
        self.expect_it_to_serve(pool, spare)

    def test_joined_spare_leaves_a_port_that_is_taken(self) -> None:
        pool, spare = self.with_a_removed_spare()
        with spare.host.inside():
            other_service = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        with other_service:
            other_service.bind((spare.host.address, spare.port))
            spare.port += 500
            pool.command("add", f"{spare.name}={spare.address}")
            spare.may_exit = True
            pool.start(spare)
            pool.until("it runs or exits", lambda: not spare.is_running or spare.metrics())
            self.assertTrue(spare.is_running, spare.log())
            self.expect_it_to_serve(pool, spare)

    def test_joined_spare_restarts_while_another_is_added_on_its_host(self) -> None:
        pool = self.serving(Pool(servers=4, spare_servers=2, etcd=True))
        first, slip = pool.servers[2:]
        pool.add(first)
        pool.start(first)
        pool.until_map_is_read(first)
        first.host.run("ip", "addr", "add", "10.9.0.99/24", "dev", "eth0")
        pool.command("add", f"{slip.name}=10.9.0.99:22050")
        pool.until("it is noted", lambda: "10.9.0.99" in (first.folder / "joined.json").read_text())
        pool.kill(first)
        slip.folder, slip.state = first.folder, first.state
        self.assertIn("is on this host too", first.host.run(*slip.command(), "--dry-run", check=False).output)
        pool.start(first)
        pool.expect("the spare that was there first runs again", first.metrics)
        pool.judge()
