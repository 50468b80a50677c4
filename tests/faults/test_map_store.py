"""A store that goes back, is away, has another pool's map or loses an answer."""

import json
import socket
import threading
from contextlib import suppress

from harness import FaultTest, Pool, now, ranpool
from harness.network import OPERATOR
from harness.store import PORT

RELAY_PORT = 2479


def relay_without_answers_to_writes(listener: socket.socket) -> None:
    def copy(source: socket.socket, sink: socket.socket, muted: threading.Event, is_request: bool) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                if is_request and b"/kv/txn" in data:
                    muted.set()
                if is_request or not muted.is_set():
                    sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    with suppress(OSError):
        while True:
            client, muted = listener.accept()[0], threading.Event()
            etcd = socket.create_connection((OPERATOR, PORT))
            threading.Thread(target=copy, args=(client, etcd, muted, True), daemon=True).start()
            threading.Thread(target=copy, args=(etcd, client, muted, False), daemon=True).start()


def remove_two_servers(pool: Pool) -> None:
    pool.drain(*pool.servers[2:])
    pool.command("remove", *pool.servers[2:])
    pool.until_map_is_read(*pool.nodes)


class MapStore(FaultTest):
    def test_store_is_restored_from_a_snapshot_after_a_power_cut(self) -> None:
        pool = self.serving(Pool(servers=4, etcd=True))
        assert pool.etcd
        first, late = pool.servers[:2], pool.servers[2:]
        remove_two_servers(pool)
        snapshot = pool.etcd.snapshot()
        pool.add(*late)
        pool.until_map_is_read(*pool.nodes)
        version = pool.map_version()
        pool.serve()
        pool.kill(*first)
        pool.serve()
        pool.leave_blocks_waiting()
        pool.power_off(*pool.nodes)
        pool.etcd.restore(snapshot)
        pool.until("etcd answers", pool.etcd.answers)
        since = now()
        pool.start(*first, pool.upper, pool.site)
        pool.allow(0.3, lambda: pool.upper.count("end", since=since))
        pool.start(*late)
        pool.add(*late)
        pool.command("advance", version, check=False)
        pool.judge(may_alarm=True, may_be_late=True)

    def test_removed_servers_reboot_while_the_store_is_away(self) -> None:
        pool = self.serving(Pool(servers=4, etcd=True))
        assert pool.etcd
        near, removed = [pool.upper, *pool.servers[:2]], pool.servers[2:]
        remove_two_servers(pool)
        pool.serve(200)
        pool.etcd.stop()
        pool.power_off(*removed)
        pool.start()
        pool.until("they run", lambda: all(server.metrics() for server in removed))
        join_office, join_site = pool.cut(near, removed), pool.cut(near, [pool.site])
        pool.allow_service(0.3, 100)
        pool.power_off(pool.site)
        join_site()
        pool.start()
        pool.allow_service(0.2)
        join_office()
        pool.etcd.start()
        pool.add(*removed)
        pool.expect_service()
        pool.judge()

    def test_another_pool_has_the_same_key_in_etcd(self) -> None:
        pool = self.serving(Pool(etcd=True))
        hosts = ["--servers", "10.9.0.101,10.9.0.102,10.9.0.103", "--sites", "10.9.0.104"]
        hosts += ["--uppers", "10.9.0.105", "--no-switch", "--set", "sites=1", "--set", "pool.servers=3"]
        ranpool("configure", "empty.yaml", "--out", "second", *hosts)
        with open("second/etcd.yaml", "w") as file:
            file.write((pool.folder / "etcd.yaml").read_text())
        since = now()
        ranpool("pool", "remove", "second", "site-0", "--force", check=False)
        pool.allow(0.3, lambda: pool.upper.count("end", since=since))
        self.assertEqual(pool.upper.records("end", since=since), [])
        pool.expect_service()
        pool.judge()

    def test_answer_to_a_conditional_drain_is_lost(self) -> None:
        pool = self.serving(Pool(etcd=True))
        assert pool.etcd
        listener = self.enterContext(socket.create_server((OPERATOR, RELAY_PORT)))
        threading.Thread(target=relay_without_answers_to_writes, args=(listener,), daemon=True).start()
        version = pool.map_version()
        (pool.folder / "etcd.yaml").write_text(
            f"endpoints: [http://{OPERATOR}:{RELAY_PORT}, {pool.etcd.url}]\n"
        )
        drain = pool.command("drain", "server-2", "--if-version", version, check=False)
        states = json.loads(pool.command("status", "--json", on=pool.upper).output)["nodes"]
        self.assertIn("server-2", states)
        self.assertNotEqual(drain.status, 2, drain.output)
