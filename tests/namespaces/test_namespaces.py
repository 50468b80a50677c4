"""A pool whose hosts are network namespaces on a Linux bridge.

CTest starts each case in namespaces of its own, so none of its packets can leave.
"""

import json
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

RANPOOL = os.environ["RANPOOL"]
# Slots must be on time, so a deadline is longer than the time for which a host may hold a process up.
TIME_SCALE = 100
NODES = ["server-0", "server-1", "server-2", "site-0", "site-1", "upper-0"]
DURATION_S = 0.16
START_IN_S = 3
# Before a killed server is started again, or the stretch would make it too short to be noticed.
OUTAGE_S = 0.006
SCENARIO = f"""
duration_s: {DURATION_S}
time_scale: {TIME_SCALE}
sites: 2
carriers_per_site: 2
pool: {{servers: 3, cores_per_server: 2}}
fronthaul: {{mtu: 1500}}
traffic: {{uplink_load: 0.2, downlink_load: 0.2}}
"""
# Ethernet's check, preamble and gap, which an interface does not count.
FRAMING_BYTES = 24


def run(command: str) -> str:
    done = subprocess.run(command, shell=True, capture_output=True, text=True)
    assert done.returncode == 0, f"{command}: {done.stdout}{done.stderr}"
    return done.stdout


def let_run_until(end: float) -> None:
    """And on for as long as the host stood still meanwhile, so that the pool has the same time to drain."""
    while (before := time.time()) < end:
        time.sleep(0.01)
        if (slept := time.time() - before) > 0.1:
            end += slept


def hosts(kind: str) -> str:
    return ",".join(f"10.9.0.{NODES.index(node) + 1}" for node in NODES if node.startswith(kind))


def setUpModule() -> None:
    """With MTU 1500 and no offloads. The bridge's port to each host has the host's name."""
    assert [link["ifname"] for link in json.loads(run("ip -j link")) if "UP" in link["flags"]] == []
    run("mount -t tmpfs none /run && ip link add br0 up type bridge")
    for number, node in enumerate(NODES, 1):
        offloads = "tx off sg off tso off gso off gro off tx-udp-segmentation off"
        run(f"ip netns add {node} && ip link add {node} up master br0 type veth peer eth0 netns {node}")
        run(f"ip -n {node} addr add 10.9.0.{number}/24 dev eth0 && ip -n {node} link set eth0 up mtu 1500")
        run(f"ip -n {node} link set lo up && ip netns exec {node} ethtool -K eth0 {offloads}")
        run(f"ethtool -K {node} {offloads}")


def set_mtu(mtu: int, nodes: list[str] = NODES) -> None:
    for node in nodes:
        run(f"ip link set {node} mtu {mtu} && ip -n {node} link set eth0 mtu {mtu}")


def total(counter: str, kind: str = "*") -> int:
    lives = [json.loads(file.read_text()) for file in Path().glob(f"pool/facts/{kind}-*.json")]
    return sum(life["counters"][counter] for life in lives)


def sent_by(node: str) -> Any:
    return json.loads(run(f"ip -n {node} -s -j link show eth0"))[0]["stats64"]["tx"]


def kernel_counters(node: str, protocol: str) -> dict[str, int]:
    lines = run(f"ip netns exec {node} grep ^{protocol}: /proc/net/snmp").splitlines()
    names, values = (line.split()[1:] for line in lines)
    return dict(zip(names, map(int, values), strict=True))


def frame_from(node: str, wanted: Callable[[bytes], bool]) -> tuple[bytes, int]:
    """The next such frame that the host sends, and its 802.1Q tag, which the kernel has taken off."""
    sol_packet, packet_auxdata, all_protocols = 263, 8, 3
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as tap:
        tap.setsockopt(sol_packet, packet_auxdata, 1)
        tap.bind((node, all_protocols))
        tap.settimeout(30)
        while True:
            frame, control, _, address = tap.recvmsg(65536, 64)
            if address[2] != socket.PACKET_OUTGOING and wanted(frame):
                return frame, int.from_bytes(control[0][2][16:18], sys.byteorder)


class Pool(unittest.TestCase):
    sites_per_host = 1

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def tearDown(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
        for node in self.processes:
            print(self.log(node), end="")

    def log(self, node: str) -> str:
        return (self.folder / f"{node}.log").read_text()

    def arguments(self, node: str) -> list[str]:
        return []

    def start(self, node: str) -> None:
        kind, number = node.split("-")
        first = int(number) * (self.sites_per_host if kind == "site" else 1)
        # The hosts share the folder, which is their store.
        command = [RANPOOL, kind, str(self.folder / "pool"), str(first), "--keys", str(self.folder / "keys")]
        command += ["--state", str(self.folder / node)]
        with open(self.folder / f"{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(
                ["ip", "netns", "exec", node, *command, *self.arguments(node)], stderr=log
            )

    def configure(self, options: str, start_in_s: int = START_IN_S) -> int:
        """Returns when slot 0 is."""
        (self.folder / "scenario.yaml").write_text(SCENARIO)
        os.chdir(self.folder)
        run(f"{RANPOOL} keygen --out keys --sites {2 * self.sites_per_host}")
        epoch = int(time.time()) + 1 + start_in_s
        run(
            f"{RANPOOL} configure scenario.yaml --out pool --servers {hosts('server')} "
            f"--sites {hosts('site')} --uppers {hosts('upper')} --no-switch --start-at {epoch} "
            f"--set sites={2 * self.sites_per_host} {options}"
        )
        return epoch

    def expect_refusal(self, node: str, cause: str) -> None:
        self.start(node)
        self.assertEqual(self.processes[node].wait(), 2)
        self.assertIn(cause, self.log(node))

    def expect_log(self, node: str, pattern: str) -> None:
        # Some seconds, and many more for a busy host.
        for _ in range(300):
            if re.search(pattern, self.log(node)):
                return
            time.sleep(0.1)
        self.fail(f"{node} did not say {pattern}")

    def play_through_a_kill(self, options: str) -> Any:
        epoch = self.configure(options)
        for node in NODES:
            self.start(node)
        run(f"{RANPOOL} pool init pool")
        time.sleep(max(0, epoch + DURATION_S / 4 * TIME_SCALE - time.time()))
        self.processes["server-0"].kill()
        self.processes["server-0"].wait()
        time.sleep(OUTAGE_S * TIME_SCALE)
        self.start("server-0")
        let_run_until(epoch + (DURATION_S + 0.06) * TIME_SCALE)
        for process in self.processes.values():
            process.send_signal(signal.SIGTERM)
        self.assertEqual([process.wait() for process in self.processes.values()], [0] * len(NODES))

        run(f"{RANPOOL} gather --out run pool")
        summary = run(f"{RANPOOL} check run || [ $? = 1 ]")
        report = json.loads(Path("run/report.json").read_text())
        for promise in ["one_outcome", "two_copies", "in_order", "downlink"]:
            self.assertTrue(report["promises"][promise], summary)
        self.assertGreater(report["uplink"]["acked"], 100, summary)
        self.assertGreater(report["uplink"]["on_time_share"], 0.9, summary)
        self.assertLess(report["downlink"]["blank"], report["downlink"]["slots_with_data"] / 10, summary)
        self.assertEqual(len(report["failovers"]), 1, summary)
        self.assertEqual(total("missteered_datagrams"), 0)
        print(summary)
        for node in NODES:
            self.assertNotRegex(self.log(node), "are lost|is lost|hears nobody|no link|their VLAN")
            counters = kernel_counters(node, "Ip")
            self.assertEqual(
                (counters["FragCreates"], counters["FragFails"], counters["ReasmReqds"]), (0, 0, 0)
            )
        return report

    def copies_sent(self) -> float:
        """The packets that left the sites' hosts, for each datagram that the sites made."""
        packets = sum(sent_by(node)["packets"] for node in NODES if node.startswith("site"))
        return float((packets - total("probes_out", "site")) / total("datagrams_out", "site"))


class UdpByMulticast(Pool):
    def test_samples_cross_once(self) -> None:
        self.play_through_a_kill("--multicast 239.192.0.0:20000")
        self.assertAlmostEqual(self.copies_sent(), 1, delta=0.03)


class UdpTwice(Pool):
    def test_a_link_that_carries_both_copies_is_not_overfilled(self) -> None:
        gbps = 1
        self.play_through_a_kill(
            f"--set fronthaul.gbps={gbps} --set traffic.uplink_load=0.5 --set traffic.downlink_load=0.05"
        )
        self.assertGreater(self.copies_sent(), 1.5)
        sent = [sent_by(node) for node in NODES if node.startswith("site")]
        bits = sum(8 * (one["bytes"] + FRAMING_BYTES * one["packets"]) for one in sent)
        # Blocks that were refused go on being sent until the nodes stop.
        print(f"{bits / (gbps * 1e9 * (DURATION_S + 0.06)):.0%} of the link")
        self.assertGreater(bits, 0.5 * gbps * 1e9 * DURATION_S)
        self.assertLess(bits, gbps * 1e9 * (DURATION_S + 0.06))


class ReceiveOffload1500(Pool):
    """Each host has sites of every shard, and a card that joins what it can."""

    mtu = 1500
    sites_per_host = 6

    def test_no_datagram_reaches_a_wrong_shard(self) -> None:
        set_mtu(self.mtu)
        for node in NODES:
            run(f"ip netns exec {node} ethtool -K eth0 gro on tx on sg on gso on")
            # Interrupts are held for 20 us of air time.
            held = f"echo {20_000 * TIME_SCALE} > /sys/class/net/eth0/gro_flush_timeout"
            run(f"ip netns exec {node} sh -c '{held}'")
        report = self.play_through_a_kill(
            f"--set fronthaul.mtu={self.mtu} --set pool.cores_per_server=4 --set pool.shards=4 "
            "--set carriers_per_site=1 --set traffic.uplink_load=0.05 --set traffic.downlink_load=0.05"
        )
        self.assertTrue(report["promises"]["on_time"])
        packets = json.loads(run("ip -n server-1 -s -j link show eth0"))[0]["stats64"]["rx"]["packets"]
        self.assertLess(kernel_counters("server-1", "Udp")["InDatagrams"], 0.98 * packets, "none was joined")


class ReceiveOffload9000(ReceiveOffload1500):
    mtu = 9000


class SmallMtuOnAHost(Pool):
    def test_any_node_refuses_to_start(self) -> None:
        set_mtu(9000)
        self.configure("--set fronthaul.mtu=9000")
        for node in ["server-1", "site-1", "upper-0"]:
            set_mtu(1500, [node])
            self.expect_refusal(node, "takes 1500")
            dry_run = f"ip netns exec {node} {RANPOOL} {node.replace('-', ' pool ')} --keys keys --dry-run"
            self.assertIn("takes 1500", run(f"{dry_run} 2>&1; [ $? = 2 ]"))

    def test_a_vlan_that_the_address_is_not_on_is_refused(self) -> None:
        set_mtu(1500)
        self.configure("--set fronthaul.vlan=101")
        self.expect_refusal("server-0", "no interface of that VLAN")


class FaultsOfTheSwitch(Pool):
    def test_each_is_named(self) -> None:
        set_mtu(9000)
        self.configure(
            "--multicast 239.192.0.0:20000 --set fronthaul.mtu=9000 --set fronthaul.priority=46 "
            "--set duration_s=forever --set traffic.uplink_load=0.001 --set traffic.downlink_load=0.001 "
            "--set time_scale=25",
            start_in_s=0,
        )
        run("ip link set server-1 mtu 1500 && ip link set site-1 nomaster && ip link set upper-0 down")
        # So a switch behaves once its groups have timed out, for want of a querier.
        run("bridge link set dev server-2 mcast_flood off")
        for node in NODES:
            self.start(node)
        self.expect_log("server-1", r"full packets are lost from (server|site)-\d.* MTU")
        self.expect_log("server-0", "full packets are lost .*server-1")
        self.expect_log("server-2", "multicast is lost from site-0, .*IGMP querier")
        self.expect_log("site-0", "multicast is lost to server-2, .*IGMP querier")
        self.expect_log("site-1", "hears nobody.*firewalls")
        self.expect_log("upper-0", "hears nobody.*no link")
        fetch = (
            "import urllib.request as u; print(u.urlopen('http://10.9.0.2:21001/metrics').read().decode())"
        )
        metrics = run(f'no_proxy=10.9.0.2 ip netns exec server-1 {sys.executable} -c "{fetch}"')
        for name in ["narrow_paths", "card_drops_total"]:
            self.assertRegex(metrics, rf"\nranpool_{name}{{.*}} [1-9]")

        for node in ["site-0", "server-0"]:
            frame, _ = frame_from(node, lambda frame: frame[12:14] == b"\x08\x00" and frame[23] == 17)
            self.assertEqual(frame[15] >> 2, 46)


class AfPacket(Pool):
    """With the manual's arguments."""

    def arguments(self, node: str) -> list[str]:
        plan = run(
            f"ip netns exec {node} {RANPOOL} {node.replace('-', ' pool ')} --keys keys --dry-run --dpdk=none"
        )
        queues = re.findall(r"DPDK with (\d+) queue", plan)[0]
        return [f"--dpdk=--no-huge --no-pci -m 256 --vdev net_af_packet0,iface=eth0,qpairs={queues}"]


class DpdkOverAfPacket(AfPacket):
    def test_samples_cross_once(self) -> None:
        self.play_through_a_kill("--multicast 239.192.0.0:20000 --set fronthaul.transport=dpdk")
        self.assertAlmostEqual(self.copies_sent(), 1, delta=0.03)


class DpdkOverTwoLinks(AfPacket):
    """W3704. One site is under the fail-safe driver, and the other under a bond."""

    def arguments(self, node: str) -> list[str]:
        over = {
            "site-0": "net_failsafe0,dev(net_af_packet0),dev(net_af_packet1)",
            "site-1": "net_bonding0,mode=1,slave=net_af_packet0,slave=net_af_packet1,primary=net_af_packet0",
        }
        (usual,) = super().arguments(node)
        if node not in over:
            return [usual]
        run(f"ip -n {node} link add eth2 up type veth peer eth3 && ip -n {node} link set eth3 up")
        return [f"{usual} --vdev net_af_packet1,iface=eth2 --vdev {over[node]}"]

    def test_a_node_takes_the_device_over_its_links(self) -> None:
        self.play_through_a_kill("--set fronthaul.transport=dpdk")
        self.assertIn("uses DPDK's net_failsafe", self.log("site-0"))
        self.assertIn("uses DPDK's net_bonding", self.log("site-1"))


class DpdkOnAVlan(AfPacket):
    def test_a_host_with_a_small_mtu_is_refused(self) -> None:
        set_mtu(1500)
        self.configure("--set fronthaul.transport=dpdk --set fronthaul.mtu=9000")
        self.expect_refusal("server-0", "eth0 takes 1500")

    def test_full_frames_are_tagged_and_carried(self) -> None:
        set_mtu(9000)
        with ThreadPoolExecutor() as beside:
            seen = beside.submit(frame_from, "site-0", lambda frame: len(frame) > 8000)
            self.play_through_a_kill(
                "--set fronthaul.transport=dpdk --set fronthaul.mtu=9000 "
                "--set fronthaul.vlan=101 --set fronthaul.priority=5"
            )
        frame, tag = seen.result()
        self.assertEqual((frame[12:14], tag), (b"\xae\xfe", 5 << 13 | 101))
