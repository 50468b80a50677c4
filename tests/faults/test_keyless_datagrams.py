"""Datagrams that anybody can send, unsealed or replayed, are counted and change nothing."""

import re
import shutil
import threading
from collections.abc import Callable
from pathlib import Path

from harness import PROGRAM, FaultTest, Node, Pool, edit
from harness.peer import TAG_BYTES, Datagram, hand_to, id_of, tap

PROBE, LONGEST_WHOLE = 0xFD, 400


class KeylessDatagrams(FaultTest):
    def keep_repeating(self, node: Node, datagrams: list[Datagram]) -> None:
        stop = threading.Event()

        def repeat() -> None:
            while not stop.wait(0.02):
                hand_to(node, *(one.raw for one in datagrams))

        thread = threading.Thread(target=repeat)
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(stop.set)

    def test_unsealed_fingerprint_stops_no_node(self) -> None:
        pool = self.use(Pool(servers=4, etcd=True))
        stays, gone = pool.servers[2:]
        other = Path("other").resolve()
        shutil.copytree(pool.folder, other)
        (other / "etcd.yaml").unlink()
        edit(other / "network.yaml", re.escape(gone.host.address) + ":", stays.host.address + ":")
        said = stays.host.run(PROGRAM, "server", other, 2, "--keys", stays.keys, "--dry-run").output
        fingerprint = int(re.findall(r"fingerprint:? (\w+)", said)[0], 16)
        pool.list_by_name(gone, "old-host")
        pool.network.resolve({"old-host": gone.host})
        pool.command("remove", gone, "--force")
        pool.network.resolve({})
        nodes = [node for node in pool.nodes if node is not gone]
        pool.start(*nodes)
        pool.until("all run", lambda: all(node.metric("datagrams_in_total") for node in nodes))
        for node in nodes:
            forged = Datagram(id_of(gone), id_of(node), 1, fingerprint, 0, 0, []).unsealed()
            hand_to(node, *[forged + bytes(TAG_BYTES)] * 2)
        pool.expect("they say so, and run on", lambda: all("claim to be" in node.log() for node in nodes))
        pool.expect_service()
        self.assertEqual([node for node in nodes if (node.folder / "shared-hosts.json").exists()], [])

    def test_bundle_from_the_network_counts_as_one_datagram(self) -> None:
        pool = self.serving(Pool(servers=2))
        hand_to(pool.upper, b"\x0b\x0d\x00\x7e" + b"\x00\x01" * 126 + bytes(126))
        pool.expect("it is counted", lambda: pool.upper.metric("rejected_datagrams_total"))
        pool.serve()
        self.assertEqual(pool.upper.metric("rejected_datagrams_total"), 1)

    def expect_no_sign_of_life(self, is_wanted: Callable[[Datagram], object]) -> None:
        pool = self.serving(Pool())
        server = pool.servers[0]
        old = tap(
            server, lambda one: one.to == id_of(server) and len(one.raw) < LONGEST_WHOLE and is_wanted(one)
        )
        pool.kill(pool.site)
        pool.start()
        pool.serve()
        pool.unplug(server)
        self.keep_repeating(server, old)
        pool.expect("it hears nobody", lambda: server.metric("hears_nobody"))
        self.assertEqual(server.get("/readyz")[0], 503)
        self.assertGreater(server.metric("replayed_datagrams_total"), 0)

    def test_replayed_probe_keeps_no_cut_off_server_ready(self) -> None:
        self.expect_no_sign_of_life(lambda one: one.messages[0][0] == PROBE)

    def test_replay_of_an_ended_start_keeps_no_cut_off_server_ready(self) -> None:
        self.expect_no_sign_of_life(lambda one: one.sender == 1 << 14 and one.fingerprint)

    def test_replay_keeps_no_replaced_server_a_witness(self) -> None:
        pool = self.serving(Pool(servers=2))
        (old, other), site = pool.servers, pool.site
        old.may_exit = True
        heard = tap(old, lambda one: one.sender == id_of(site) and one.fingerprint, 20)
        pool.kill(site)
        pool.start(site)
        pool.serve(200)
        pool.power_off(pool.upper)
        self.keep_repeating(old, [min(heard, key=lambda one: len(one.raw))])
        pool.unplug(old)
        new = pool.replace(old)
        pool.start(new)
        pool.serve(100)
        pool.destroy(site, new, other)
        pool.network.give_address(old.host)
        pool.plug(old)
        pool.servers[0] = old
        pool.start(other, pool.upper, site)
        pool.expect("the loss raises an alarm", pool.alarms)
