"""A node of another protocol is counted and named, and changes nothing."""

import socket
from pathlib import Path

from harness import FaultTest, Pool, edit
from harness.system import ROOT

# What 0.4.0's server-1 and upper-0 first sent to server-0 of this very pool, one to a line.
DATAGRAMS = Path(__file__).parent / "released" / "0.4.0-datagrams.hex"
EPOCH_NS = 1_700_000_000_000_000_000
MASTER_KEY = "000102030405060708090a0b0c0d0e0f"


def fixed_pool() -> Pool:
    pool = Pool(servers=2)
    for folder in pool.folders():
        edit(folder / "network.yaml", r"^epoch_ns: \d+", f"epoch_ns: {EPOCH_NS}")
    (ROOT / "keys" / "master").write_text(MASTER_KEY + "\n")
    return pool


class MixedVersions(FaultTest):
    def test_server_hears_nodes_of_an_earlier_release(self) -> None:
        pool = self.use(fixed_pool())
        server = pool.servers[0]
        pool.start(server)
        pool.until("it runs", lambda: server.metric("busy_seconds_total"))
        datagrams = [bytes.fromhex(line) for line in DATAGRAMS.read_text().split()]
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
            for datagram in datagrams:
                out.sendto(datagram, (server.host.address, server.port))
        # Their tags are of another kind, so nothing that they say is believed.
        pool.expect("all are counted", lambda: server.metric("rejected_datagrams_total") == len(datagrams))
        pool.expect("the log says why", lambda: "its protocol version is 6" in server.log())
