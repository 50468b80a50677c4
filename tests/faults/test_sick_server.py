"""A site leaves a server that stalls most of the time, and returns once it is well (H81)."""

import signal
import threading
import time
import unittest
from collections.abc import Iterator
from contextlib import contextmanager

from harness import FaultTest, Node, Pool
from harness.system import TIME_SCALE

# In air seconds. A stall is too short to be a silence, which has its own rule.
STALL_S, BETWEEN_STALLS_S = 0.002, 0.0005


@contextmanager
def stalling(server: Node) -> Iterator[None]:
    is_well = threading.Event()

    def stall() -> None:
        while not is_well.wait(BETWEEN_STALLS_S * TIME_SCALE):
            server.send(signal.SIGSTOP)
            time.sleep(STALL_S * TIME_SCALE)
            server.send(signal.SIGCONT)

    thread = threading.Thread(target=stall)
    thread.start()
    try:
        yield
    finally:
        is_well.set()
        thread.join()


def decoded(server: Node) -> float:
    return server.metric("code_blocks_decoded_total")


def tc(node: Node, *lines: str) -> None:
    if complaint := node.host.run("tc", "-batch", "-", input="\n".join([*lines, ""]), check=False).output:
        raise unittest.SkipTest(f"this needs the kernel's tbf, htb and u32: {complaint}")


class SickServer(FaultTest):
    def test_site_leaves_a_stalling_server_and_returns(self) -> None:
        pool = self.serving(Pool(servers=4))
        site, owner = pool.site, max(pool.servers, key=decoded)

        def decoded_of_50() -> float:
            before = decoded(owner)
            pool.expect_service(50)
            return decoded(owner) - before

        def is_named() -> bool:
            return site.metric("sick_server") == int(owner.index) + 1

        with stalling(owner):
            pool.expect("the site names it, and gives it no work", lambda: is_named() and not decoded_of_50())
            pool.expect("the log names it", lambda: f"{owner.name} is sick" in site.log())
        pool.expect("it has work again", lambda: not is_named() and decoded_of_50())
        pool.judge()

    def with_wide_blocks(self, time_scale: int = 20) -> Pool:
        settings = {
            "carrier.prbs": 273,
            "traffic.uplink_load": 0.3,
            "traffic.downlink_load": 0.3,
            "time_scale": time_scale,
        }
        pool = self.use(Pool(servers=4, rig=["site", "upper"], settings=settings))
        for host in pool.network.hosts:
            # Otherwise a virtual link passes or drops a train whole.
            host.run("ethtool", "-K", "eth0", "tx-udp-segmentation", "off", check=False)
        pool.start()
        pool.until(
            "it serves",
            lambda: pool.site.metric("acked_total") > 200 and all(s.metrics() for s in pool.servers),
        )
        return pool

    def test_site_with_a_congested_link_blames_no_server(self) -> None:
        """V294"""
        # A server whose host stalls is rightly found sick, so time is stretched further.
        pool = self.with_wide_blocks(time_scale=60)
        tc(pool.site, "qdisc add dev eth0 root tbf rate 10mbit burst 10k limit 30k")
        self.assertFalse(pool.allow(3, lambda: pool.site.metric("servers_found_sick_total")))

    def test_site_leaves_a_server_that_loses_only_large_packets(self) -> None:
        """H295"""
        pool = self.with_wide_blocks()
        owner = max(pool.servers, key=decoded)
        # Three bits of the samples pick an eighth of the packets that are so long.
        tc(
            owner,
            "qdisc add dev eth0 root handle 1: htb",
            "class add dev eth0 parent 1: classid 1:1 htb rate 1mbit",
            "qdisc add dev eth0 parent 1:1 pfifo limit 0",
            "filter add dev eth0 parent 1: protocol ip u32 match u8 5 7 at 1000 flowid 1:1",
        )
        pool.expect("the log names it", lambda: f"{owner.name} is sick" in pool.site.log())
