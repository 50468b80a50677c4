"""Clients that say nothing, or say it slowly, do not block /metrics (P92)."""

import contextlib
import socket
import threading
import time

from harness import FaultTest, Pool

# What the pool's own prometheus.yml allows.
SCRAPE_TIMEOUT_S = 1


class MetricsClients(FaultTest):
    def assert_scraped_beside(self, count: int, opening: bytes) -> None:
        """Each client sends its opening, and then a byte every so often if it had one."""
        pool = self.use(Pool())
        server = pool.servers[0]
        pool.start(server)
        pool.until("it answers", server.metrics)
        clients: list[socket.socket] = []
        done = threading.Event()
        self.addCleanup(done.set)

        def dribble() -> None:
            while opening and not done.wait(0.1):
                for client in list(clients):
                    with contextlib.suppress(OSError):
                        client.send(b"a")

        def is_scraped_in_time() -> bool:
            for _ in range(count):
                client = self.enterContext(socket.create_connection((server.host.address, server.port), 2))
                client.send(opening)
                clients.append(client)
            asked = time.monotonic()
            server.metrics()
            return time.monotonic() - asked < SCRAPE_TIMEOUT_S

        threading.Thread(target=dribble, daemon=True).start()
        pool.expect("a scrape is answered in time", is_scraped_in_time)

    def test_metrics_beside_idle_clients(self) -> None:
        self.assert_scraped_beside(48, b"")

    def test_metrics_beside_slow_clients(self) -> None:
        self.assert_scraped_beside(16, b"GET /metrics HTTP/1.1\r\nHost: x\r\nContent-Length: 1000000\r\n\r\n")

    def test_one_hosts_connections_evict_no_scrape_of_another(self) -> None:
        pool = self.use(Pool())
        server = pool.servers[0]
        pool.start(server)
        pool.until("it answers", server.metrics)
        address = server.host.address, server.port
        scrape = self.enterContext(socket.create_connection(address, pool.patience_s))
        with pool.site.host.inside():
            crowd = [
                self.enterContext(socket.create_connection(address, pool.patience_s)) for _ in range(200)
            ]
        self.assertEqual(crowd[0].recv(1), b"")
        scrape.send(b"GET /healthz HTTP/1.1\r\n\r\n")
        self.assertIn(b"HTTP/1.1", scrape.recv(100))
