"""The first of two name servers is down, so every look-up takes the C library's whole patience with it."""

import socket
import struct
import threading
import time
from pathlib import Path

from harness import FaultTest, Pool
from harness.network import OPERATOR
from harness.system import run
from harness.tools import write

# Longer than a request to etcd may take.
PATIENCE_S = 4


class NameServers(FaultTest):
    def serve_names(self, pool: Pool, names: dict[str, str]) -> list[tuple[float, str]]:
        """In the test's own namespaces. Returns the questions that reach the second, as they come."""
        dead = pool.network.add_host("dead-names")
        pool.network.announce()
        pool.network.plug([dead], False)
        listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        listener.bind((OPERATOR, 53))
        questions: list[tuple[float, str]] = []

        def answer() -> None:
            while True:
                query, client = listener.recvfrom(512)
                labels, at = [], 12
                while query[at]:
                    labels.append(query[at + 1 : at + 1 + query[at]].decode())
                    at += 1 + query[at]
                name, record = ".".join(labels), b""
                if name in names and query[at + 1 : at + 3] == b"\0\1":
                    questions.append((time.monotonic(), name))
                    record = struct.pack(">HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(names[name])
                flags = 0x8580 if name in names else 0x8583
                head = query[:2] + struct.pack(">HHHHH", flags, 1, bool(record), 0, 0)
                listener.sendto(head + query[12 : at + 5] + record, client)

        threading.Thread(target=answer, daemon=True).start()
        text = f"nameserver {dead.address}\nnameserver {OPERATOR}\noptions timeout:{PATIENCE_S}\n"
        run("mount", "--bind", write("resolv.conf", text), "/etc/resolv.conf")
        if Path("/etc/nsswitch.conf").exists():
            run("mount", "--bind", write("nsswitch.conf", "hosts: files dns\n"), "/etc/nsswitch.conf")
        return questions

    def test_etcd_is_reached_by_name_and_then_by_its_last_address(self) -> None:
        pool = self.use(Pool(etcd=True))
        assert pool.etcd
        names = {"etcd.pool.test": OPERATOR}
        self.serve_names(pool, names)
        for folder in pool.folders():
            (folder / "etcd.yaml").write_text("endpoints: [http://etcd.pool.test:2379]\n")
        pool.command("status")
        pool.start()
        pool.expect_service()
        names.clear()
        pool.etcd.stop()
        pool.until("all lack the map", lambda: all(node.metric("map_unreachable") for node in pool.nodes))
        # Until no answer is recent enough to be used again.
        time.sleep(10 + 2 * PATIENCE_S)
        pool.etcd.start()
        pool.expect("all follow", lambda: not any(node.metric("map_unreachable") for node in pool.nodes))

    def test_start_asks_for_each_name_once_and_for_all_at_once(self) -> None:
        pool = self.serving(Pool())
        names = {f"{node.name}.pool.test": node.host.address for node in pool.nodes}
        questions = self.serve_names(pool, names)
        pool.kill(pool.site)
        for node in pool.nodes:
            pool.list_by_name(node, f"{node.name}.pool.test")
        pool.start(pool.site)
        pool.expect("it runs", pool.site.metrics)
        first = questions[: len(names)]
        self.assertEqual(sorted(name for _, name in first), sorted(names))
        self.assertLess(first[-1][0] - first[0][0], PATIENCE_S)
        pool.expect_service()
