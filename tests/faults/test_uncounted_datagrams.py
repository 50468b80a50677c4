"""A datagram that is dropped as a replay or as damaged is counted (P48, P73, P74)."""

import socket
from collections.abc import Callable

from harness import FaultTest, Node, Pool

COUNT = 50
ETH_P_ALL, IP_HEADER, UDP_HEADER = 3, 20, 8
PIECE = b"\x11\xfe"
DROPS = ("replayed_datagrams", "rejected_datagrams", "mismatched_datagrams", "bad_messages", "piece")


def sent_to(node: Node, is_wanted: Callable[[str, bytes], bool]) -> list[bytes]:
    """The next datagrams on its link that are wanted, by their senders' addresses and their bytes."""
    datagrams: list[bytes] = []
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as tap:
        tap.bind((node.host.name, ETH_P_ALL))
        while len(datagrams) < COUNT:
            packet = tap.recv(65536)
            if packet[9] == socket.IPPROTO_UDP and socket.inet_ntoa(packet[16:20]) == node.host.address:
                # A batch may not have been cut into packets yet.
                datagram = packet[IP_HEADER + UDP_HEADER : 1500]
                datagrams += [datagram] * is_wanted(socket.inet_ntoa(packet[12:16]), datagram)
    return datagrams


def dropped(node: Node) -> float:
    return sum(value for name, value in node.metrics().items() if any(word in name for word in DROPS))


class UncountedDatagrams(FaultTest):
    def start(self) -> tuple[Pool, Node]:
        pool = self.use(Pool(servers=2, settings={"fronthaul.mtu": 1500, "carrier.prbs": 273}))
        pool.site.turn(prbs=60, mcs=16, load=0.1)
        pool.start()
        pool.serve()
        return pool, max(pool.servers, key=lambda server: server.metric("code_blocks_decoded_total"))

    def assert_counted(self, pool: Pool, node: Node, datagrams: list[bytes]) -> None:
        before = dropped(node)
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
            for datagram in datagrams:
                out.sendto(datagram, (node.host.address, node.port))
        pool.expect("they are counted", lambda: dropped(node) > before + len(datagrams) / 2)

    def test_replays_from_an_earlier_life_are_counted(self) -> None:
        pool, server = self.start()
        old = sent_to(server, lambda sender, data: sender == pool.site.host.address and len(data) < 1000)
        pool.kill(pool.site)
        pool.start()
        pool.serve(200)
        self.assert_counted(pool, server, old)

    def test_damaged_pieces_are_counted(self) -> None:
        pool, owner = self.start()
        standby = next(server for server in pool.servers if server is not owner)
        pieces = sent_to(standby, lambda _, data: data.startswith(PIECE))
        # Its offset is then beyond any datagram.
        self.assert_counted(pool, standby, [piece[:48] + b"\xff" * 4 + piece[52:700] for piece in pieces])
