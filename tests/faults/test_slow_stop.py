"""No node takes over 0.25 s of air time to stop (P80)."""

import select
import signal
import socket
import time
from pathlib import Path

from harness import FaultTest, Pool, ranpool, run
from harness.keys import copy_to, give_own_keys, keys, rejected
from harness.network import OPERATOR
from harness.tools import write


class SlowStop(FaultTest):
    def test_idle_server_stops_at_once(self) -> None:
        pool = self.use(Pool(settings={"time_scale": 1}))
        server, waits = pool.servers[0], []
        for _ in range(4):
            pool.start(server)
            pool.until("it answers", server.metrics)
            asked = time.monotonic()
            pool.stop(server)
            waits.append(time.monotonic() - asked)
        # A busy host can only add to a wait.
        self.assertLess(min(waits), 0.25, waits)

    def test_server_stops_while_its_disk_does_not_sync(self) -> None:
        pool = self.serving(Pool(settings={"history.mb": "off"}))
        server = pool.servers[0]
        pool.allow(0.1)
        # Longer than the test's patience.
        server.host.fail_disk(str(server.folder), sync_s=100)
        pool.kill(pool.site)
        pool.start()
        pool.serve()
        pool.allow(0.3)
        server.may_exit = True
        server.send(signal.SIGTERM)
        pool.expect("it stops", lambda: server.status is not None)

    def test_server_stops_while_its_history_does_not_sync(self) -> None:
        pool = self.serving(Pool())
        server = pool.servers[0]
        server.host.fail_disk("history", sync_s=100)
        pool.allow(0.1)
        server.may_exit = True
        server.send(signal.SIGTERM)
        self.assertTrue(pool.allow(0.6, lambda: server.status is not None))

    def test_server_stops_while_no_file_syncs_and_its_spool_is_written(self) -> None:
        pool = self.serving(Pool(servers=2))
        server = pool.servers[0]
        # Longer than the test's patience.
        server.host.fail_disk(str(server.folder), sync_s=100)
        pool.power_off(pool.upper)
        pool.until("a write hangs", lambda: server.metric("spool_overdue_seconds_total"))
        server.may_exit = True
        server.send(signal.SIGTERM)
        pool.expect("it stops", lambda: server.status is not None)
        self.assertEqual(server.reap(), 0)
        server.host.fail_disk()
        pool.start()
        pool.expect_service()
        pool.judge()

    def test_server_stops_while_the_entry_of_its_start_does_not_sync(self) -> None:
        pool = self.use(Pool(etcd=False))
        for node in pool.nodes:
            node.folder = pool.folder
        server = pool.servers[0]
        # Longer than the test's patience.
        server.host.fail_disk("pool-turns", sync_s=100)
        pool.start()
        pool.serve()
        pool.allow(0.3)
        server.may_exit = True
        server.send(signal.SIGTERM)
        pool.expect("it stops", lambda: server.status is not None)
        self.assertEqual(server.reap(), 0)
        server.host.fail_disk()
        pool.start()
        pool.expect_service()
        pool.judge()

    def test_server_stops_while_its_new_keys_do_not_sync(self) -> None:
        pool = self.use(Pool(sites=2))
        server = pool.servers[0]
        give_own_keys(*pool.nodes)
        pool.start()
        pool.serve()
        # Longer than the test's patience.
        server.host.fail_disk(str(server.keys), sync_s=100)
        before = server.metric("key_version")
        # So that only its file tells it.
        pool.cut_from_etcd(server)
        keys(pool, "revoke", pool.sites[1].name)
        copy_to(server)
        pool.expect("it refuses the revoked key", lambda: rejected(server))
        self.assertEqual(server.metric("key_version"), before, "a power cut could bring that key back")
        server.may_exit = True
        server.send(signal.SIGTERM)
        pool.expect("it stops", lambda: server.status is not None)
        self.assertEqual(server.reap(), 0)

    def test_history_is_whole_after_a_stop_that_left_its_syncs(self) -> None:
        pool = self.use(Pool(rig=["site", "upper"], settings={"traffic.uplink_load": 0.1}))
        pool.start()
        pool.until("blocks come", lambda: pool.upper.metric("delivered_total") > 50)
        for node in pool.nodes:
            node.host.fail_disk(str(node.folder / "history"), sync_s=100)
            node.may_exit = True
        pool.allow(0.05)
        for node in pool.site, *pool.servers, pool.upper:
            node.send(signal.SIGTERM)
            pool.expect("the site stops", lambda: pool.site.status is not None)
        pool.expect("all stop", lambda: not pool.running())
        ranpool("gather", *(node.folder for node in pool.nodes), "--out", "run")
        self.assertNotEqual(ranpool("check", "run", check=False).status, 2)

    def test_server_stops_while_the_name_server_is_silent(self) -> None:
        pool = self.use(Pool())
        server = pool.servers[0]
        name_server = self.enterContext(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        name_server.bind((OPERATOR, 53))
        # In the test's own mount namespace. A look-up outlasts the test's patience.
        resolver = write("resolv.conf", f"nameserver {OPERATOR}\noptions timeout:30 attempts:5\n")
        run("mount", "--bind", resolver, "/etc/resolv.conf")
        if Path("/etc/nsswitch.conf").exists():
            run("mount", "--bind", write("nsswitch.conf", "hosts: dns\n"), "/etc/nsswitch.conf")
        (server.folder / "etcd.yaml").write_text("endpoints: [http://etcd.pool.test:2379]\n")
        pool.start(server)
        pool.until("it asks for the name", lambda: select.select([name_server], [], [], 0)[0])
        server.may_exit = True
        server.send(signal.SIGTERM)
        pool.expect("it stops", lambda: server.status is not None)
