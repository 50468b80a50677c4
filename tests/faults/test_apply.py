"""`ranpool pool apply` adds nodes and changes carriers under load, and stops no node.

That no other cell misses a slot is asserted on a virtual clock, in tests/server/growth_test.cpp.
"""

import json
import shutil
from functools import partial
from pathlib import Path

from harness import FaultTest, Node, Pool, edit, now, ranpool
from harness.growth import (
    PLACES,
    UNREACHABLE,
    apply,
    expect_all_served,
    expect_carrier,
    grow,
    join,
    sharing,
    wanted,
)
from harness.network import ip
from harness.system import ROOT, Word
from harness.tools import REFUSED, read_json


class Apply(FaultTest):
    def assert_one_life(self, *nodes: Node) -> None:
        self.assertEqual([node.log().count(" is up in life ") for node in nodes], [1] * len(nodes))

    def test_applied_servers_and_sites_double_the_pool(self) -> None:
        pool = self.serving(Pool(servers=2, sites=2, etcd=True, settings={"pool.cores_per_server": 2}))
        first = list(pool.servers)
        grow(pool, "server", "server", "site", "site")
        expect_all_served(pool)
        for server in pool.servers[2:]:
            pool.expect(f"{server} gets work", partial(server.metric, "code_blocks_decoded_total"))
        self.assert_one_life(*pool.nodes)
        self.assertEqual(sum(node.metric("mismatched_datagrams_total") for node in pool.nodes), 0)
        self.assertIn('node="upper-0",site="site-3"', pool.upper.get("/metrics")[1])
        pool.drain(*first)
        pool.destroy(*first)
        expect_all_served(pool)
        pool.judge()

    def test_applied_server_pairs_with_an_old_one_by_multicast(self) -> None:
        pool = self.serving(Pool(servers=2, etcd=True, configure=("--multicast", "239.192.0.0:20000")))
        grow(pool, "server")
        pool.kill(pool.servers[0])
        expect_all_served(pool)
        pool.judge()

    def test_applied_pool_restarts_from_its_spools_while_etcd_is_down(self) -> None:
        pool = self.serving(Pool(servers=2, etcd=True))
        assert pool.etcd
        grow(pool, "server", "server", "site")
        expect_all_served(pool)
        pool.leave_blocks_waiting()
        pool.etcd.stop()
        pool.power_off(*pool.servers, *pool.sites)
        pool.start(*pool.servers, *pool.sites)
        pool.until("they answer", lambda: all(node.metrics() for node in pool.running()))
        self.assertEqual(sum(server.metric("spool_unread") for server in pool.servers), 0)
        pool.etcd.start()
        pool.start(pool.upper)
        pool.judge(may_alarm=True)

    def test_applied_version_reaches_nodes_that_were_down_or_cut_off(self) -> None:
        pool = self.serving(Pool(servers=3, etcd=True))
        down, cut_off, _ = pool.servers
        pool.kill(down)
        heal = pool.cut_from_etcd(cut_off, pool.site)
        grow(pool, "server", "server", "site")
        expect_all_served(pool)
        pool.start(down)
        heal()
        pool.until_map_is_read(*pool.nodes)
        pool.drain(*pool.servers[2:])
        pool.kill(*pool.servers[2:])
        expect_all_served(pool)
        pool.judge()

    def test_applied_servers_hold_blocks_for_an_upper_node_with_an_old_folder(self) -> None:
        pool = self.serving(Pool(servers=2, etcd=True))
        first = list(pool.servers)
        added = grow(pool, "server", "server")
        pool.drain(*first)
        pool.kill(*first)
        pool.serve()
        pool.leave_blocks_waiting()
        pool.power_off(pool.site)
        pool.pause(*added)
        pool.add(*first)
        for name in "applied.json", "joined.json":
            (pool.upper.folder / name).unlink()
        pool.start(*first, pool.upper, pool.site)
        pool.until("the users wait", lambda: pool.upper.metric("orphaned_users"))
        pool.allow(0.2)
        pool.resume(*added)
        pool.judge(may_alarm=True)

    def test_apply_is_repeated_after_etcd_was_down_or_emptied(self) -> None:
        pool = self.serving(Pool(servers=2, etcd=True))
        assert pool.etcd
        nodes = [pool.add_host("server"), pool.add_host("site")]
        pool.etcd.stop()
        self.assertEqual(apply(pool, check=False).status, UNREACHABLE)
        pool.expect_service()
        pool.etcd.start()
        pool.until("it is applied", lambda: apply(pool, check=False).status == 0)
        self.assertIn("is at version 1.", apply(pool).output)
        pool.until_map_is_read(*pool.running())
        known = pool.map_version()
        pool.etcd.restore(None)
        pool.until("etcd answers", pool.etcd.answers)
        pool.expect_service()
        self.assertIn("is at version 1.", apply(pool).output)
        pool.command("advance", known)
        join(pool, *nodes)
        expect_all_served(pool)
        self.assert_one_life(*pool.nodes)
        pool.judge()

    def test_apply_is_repeated_after_it_was_cut_short(self) -> None:
        pool = self.serving(Pool(servers=2, one_host=True))
        site = pool.add_host("site")
        # As a command leaves it that dies between its two writes.
        aside = ROOT / "aside"
        aside.mkdir()
        for name in "pool.yaml", "network.yaml":
            shutil.copy(pool.folder / name, aside)
        ranpool("pool", "apply", aside, wanted(pool))
        shutil.copy(aside / "pool-config.json", pool.folder)
        pool.expect_service()
        self.assertEqual(pool.command("add", f"{site}={site.address}", check=False).status, REFUSED)
        self.assertIn("is at version 1.", apply(pool).output)
        join(pool, site)
        expect_all_served(pool)
        pool.judge()

    def test_applied_carriers_are_widened_removed_and_added(self) -> None:
        pool = self.serving(Pool(etcd=True, settings={"carriers_per_site": 2, "carrier.prbs": 12}))
        site = pool.site

        def change(cells: str) -> str:
            since = now()
            said = apply(pool, cells).output
            pool.expect(
                "both are told", lambda: all(n.count("network", since=since) for n in (site, pool.upper))
            )
            return said

        self.assertIn("Carrier 1 of site-0: from 12 to 24 PRBs", change("roof,a,12 roof,b,24"))
        site.turn(prbs=14, load=0.1)
        pool.until("blocks are wider than the carrier was", site.has_turned)
        expect_carrier(pool, site, 1)
        site.turn(prbs=3, load=0.3)
        self.assertIn("Carrier 0 of site-0: from 12 to 0 PRBs", change("roof,b,24"))
        expect_carrier(pool, site, 1)
        since = now()
        expect_carrier(pool, site, 1)
        self.assertEqual([one for one in site.records("air", since=since) if one.place == 0], [])
        self.assertIn("Carrier 0 of site-0: from 0 to 51 PRBs", change("roof,b,24 roof,c,51"))
        expect_carrier(pool, site, 0)
        self.assertEqual(site.count("error"), 0)
        self.assert_one_life(*pool.nodes)
        pool.judge()

    def test_applied_carrier_is_served_while_a_server_is_cut_off_from_etcd(self) -> None:
        Path("first.csv").write_text("site,cell,prbs\nroof,a,\nmast,a,\nmast,b,\n")
        pool = self.serving(Pool(sites=2, etcd=True, settings={"cells": "first.csv", "carriers_per_site": 2}))
        pool.cut_from_etcd(max(pool.servers, key=lambda server: server.metric("code_blocks_decoded_total")))
        apply(pool, "roof,a,51 roof,b,106 mast,a,51 mast,b,51")
        for carrier in range(4):
            expect_carrier(pool, pool.sites[carrier // 2], carrier)
        self.assertIn('cell="b",kind="upper",node="upper-0",site="roof"', pool.upper.get("/metrics")[1])
        pool.judge()

    def test_applied_server_behind_a_small_mtu_is_named(self) -> None:
        pool = self.serving(Pool(etcd=True))
        server = pool.add_host("server")
        ip(f"link set dev {server.host.name} mtu 1500")
        apply(pool)
        join(pool, server)
        pool.expect("the site counts it", lambda: pool.site.metric("narrow_paths"))

    def test_applied_removal_of_a_carrier_strands_no_third_copy(self) -> None:
        pool = self.serving(Pool(etcd=True, settings={"carriers_per_site": 2}))
        pool.power_off(pool.upper)
        pool.serve(100)
        pool.quiet()
        apply(pool, "roof,a,4")
        pool.until_map_is_read(*pool.running())
        pool.destroy(*pool.servers)
        pool.kill(pool.site)
        pool.start()
        ledger = pool.judge(may_alarm=True)
        self.assertEqual({place // PLACES for place, _ in ledger.acked}, {0, 1})

    def test_applied_site_waits_for_the_restart_of_a_program_that_does_not_follow(self) -> None:
        pool = Pool(servers=2, etcd=True)
        pool.upper.turn(follows=0)
        grow(self.serving(pool), "site")
        pool.expect("it says so", lambda: "takes only at a start. Restart it" in pool.upper.log())
        expect_carrier(pool, pool.site, 0)
        pool.kill(pool.upper)
        pool.start(pool.upper)
        expect_all_served(pool)
        pool.judge()

    def test_applied_upper_node_has_the_new_site(self) -> None:
        pool = self.serving(Pool(servers=2, sites=3, etcd=True))
        upper, _ = grow(pool, "upper", "site")
        expect_all_served(pool)
        pool.judge()
        self.assertEqual({call.place // PLACES for call in upper.records("deliver")}, {3})
        self.assert_one_life(*pool.nodes)

    def test_applied_upper_node_takes_over_from_a_drained_one(self) -> None:
        pool = self.serving(sharing(Pool(servers=2, sites=2, etcd=True)))
        grow(pool, "upper", "site")
        expect_all_served(pool)
        pool.drain(pool.upper)
        pool.kill(pool.upper)
        expect_all_served(pool)
        self.assertIn("upper-1 has sites 0-2", pool.command("status").output)
        pool.judge()

    def test_applied_servers_are_in_the_rigs_check(self) -> None:
        load: dict[str, Word] = {"traffic.uplink_load": 0.1, "traffic.downlink_load": 0.1}
        pool = self.use(Pool(servers=2, one_host=True, rig=("site", "upper"), settings=load))
        first = list(pool.servers)
        pool.start()
        pool.until("it serves", lambda: pool.site.metric("acked_total") > 50)
        grow(pool, "server", "server")
        pool.drain(*first)
        acked = pool.site.metric("acked_total")
        pool.expect("they serve", lambda: pool.site.metric("acked_total") > acked + 50)
        for nodes in pool.sites, pool.running():
            pool.stop(*nodes)
        ranpool("gather", pool.folder, "--out", "run")
        ran = ranpool("check", "run", check=False)
        promises = read_json("run/report.json")["promises"]
        self.assertLessEqual({name for name, held in promises.items() if not held}, {"on_time"}, ran.output)

    def test_apply_refuses_a_change_whole(self) -> None:
        pool = self.use(Pool(one_host=True))
        pool.add_host("server")
        for pattern, text, cause in (
            ("deadline_us: 2000$", "deadline_us: 2500", "harq.deadline_us cannot change from 2000 to 2500"),
            ("servers: 4$", "servers: 2", "cannot go down to 2"),
            ("^carriers_per_site: 1$", "carriers_per_site: 2", "numbers its users for 1 a site"),
            ("^sites:", "sties:", "unknown key"),
        ):
            file = wanted(pool)
            edit(file, pattern, text)
            ran = pool.command("apply", file, check=False)
            self.assertEqual(ran.status, REFUSED)
            self.assertIn(cause, ran.output)
        self.assertIn("change a copy", pool.command("apply", pool.folder / "pool.yaml", check=False).output)
        self.assertIn("New: server-3", apply(pool, "", "--dry-run").output)
        self.assertEqual([file.name for file in pool.folder.glob("*.json")], ["run.json"])

    def test_apply_to_a_stopped_pool_changes_the_rest(self) -> None:
        pool = self.serving(Pool(servers=2, etcd=True))
        assert pool.etcd
        grow(pool, "server", "site")
        expect_all_served(pool)
        pool.leave_blocks_waiting()
        pool.stop(*pool.running())
        file = wanted(pool)
        edit(file, "distance_km: 15$", "distance_km: 20")
        for folder in pool.folders():
            shutil.copy(file, folder / "pool.yaml")
        server = pool.servers[0]
        self.assertIn("apply --stopped", server.host.run(*server.command(), check=False).output)
        pool.command("apply", pool.folder / "pool.yaml", "--stopped")
        self.assertEqual(json.loads(pool.etcd.text("/config"))["version"], 2)
        for site in pool.sites:
            site.turn(load=0.3)
        pool.start()
        expect_all_served(pool)
        pool.judge(may_alarm=True)
