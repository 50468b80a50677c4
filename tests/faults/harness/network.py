"""Hosts on one bridge, and cuts between them."""

from collections.abc import Iterable, Mapping
from pathlib import Path

from .host import Host
from .system import ROOT, run

# The test's own address, where etcd listens.
OPERATOR = "10.9.0.250"
OPERATOR_MAC = "02:00:00:00:00:fa"
# No host has it, so what is sent there is lost with no error for the sender.
NOWHERE = "02:00:00:00:00:ff"
MTU = 9000


def ip(*lines: str, namespace: str = "") -> None:
    run("ip", *(["-n", namespace] if namespace else []), "-batch", "-", input="\n".join([*lines, ""]))


class Network:
    """Each host's neighbours are written by hand. That makes cuts, and the kernel limits those of ARP."""

    def __init__(self) -> None:
        self.hosts: list[Host] = []
        self._macs = {OPERATOR: OPERATOR_MAC}
        self._cuts: set[tuple[Host, str]] = set()
        ip(
            "link set lo up",
            f"link add name br0 address {OPERATOR_MAC} mtu {MTU} up type bridge mcast_snooping 0",
            f"addr add {OPERATOR}/24 dev br0",
        )

    def add_host(self, name: str, address: str = "") -> Host:
        """It takes the address over, if another host has it."""
        number = len(self.hosts) + 1
        host = Host(name, address or f"10.9.0.{number}", f"02:00:00:00:00:{number:02x}")
        self.hosts.append(host)
        ip(f"netns add {name}")
        self.make_interface(host)
        if address:
            self.give_address(host)
        self._macs[host.address] = host.mac
        return host

    def make_interface(self, host: Host) -> None:
        """Call `announce` afterwards."""
        peer = f"name eth0 address {host.mac} mtu {MTU} netns {host.name}"
        ip(f"link add name {host.name} mtu {MTU} up master br0 type veth peer {peer}")
        ip("link set lo up", "link set eth0 up", f"addr add {host.address}/24 dev eth0", namespace=host.name)

    def give_address(self, host: Host) -> None:
        """What is sent to its address now goes to this one of the hosts that have it."""
        self._macs[host.address] = host.mac
        self.announce()

    def resolve(self, names: Mapping[str, Host]) -> Path:
        """Only these names resolve from now on, in the test's own mount namespace. Returns their file."""
        hosts, services = ROOT / "hosts", ROOT / "nsswitch.conf"
        is_mounted = hosts.exists()
        lines = ["127.0.0.1 localhost", *(f"{host.address} {name}" for name, host in names.items())]
        hosts.write_text("\n".join([*lines, ""]))
        if not is_mounted:
            services.write_text("hosts: files\n")
            run("mount", "--bind", hosts, "/etc/hosts")
            if Path("/etc/nsswitch.conf").exists():
                run("mount", "--bind", services, "/etc/nsswitch.conf")
        return hosts

    def announce(self, hosts: Iterable[Host] | None = None) -> None:
        ip(*(f"neigh replace {to} lladdr {mac} dev br0" for to, mac in self._macs.items()))
        for host in self.hosts if hosts is None else hosts:
            macs = {to: NOWHERE if (host, to) in self._cuts else mac for to, mac in self._macs.items()}
            ip(
                *(f"neigh replace {to} lladdr {mac} dev eth0" for to, mac in macs.items()),
                namespace=host.name,
            )

    def block(self, pairs: set[tuple[Host, str]], is_blocked: bool = True) -> None:
        """Each pair is a sender, and the address that it cannot reach."""
        self._cuts = self._cuts | pairs if is_blocked else self._cuts - pairs
        self.announce({host for host, _ in pairs})

    def plug(self, hosts: Iterable[Host], is_plugged: bool = True) -> None:
        """Their links stay up, as when the fault is beyond the first switch."""
        ip(*(f"link set dev {host.name} {'master br0' if is_plugged else 'nomaster'}" for host in hosts))

    def heal(self) -> None:
        self.block(self._cuts, False)
