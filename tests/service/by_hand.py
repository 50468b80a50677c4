"""A configured pool on loopback, whose nodes are started, watched and killed as an operator would."""

import http.client
import re
import socket
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path

SERVERS, SITES = 3, 2
NODES = ["switch", *(f"server-{n}" for n in range(SERVERS)), *(f"site-{n}" for n in range(SITES)), "upper-0"]
PATIENCE_S = 60


class Failure(Exception):
    pass


def first_of_free_ports(count: int) -> int:
    """Below the kernel's own range, so that no socket gets one by chance, and above other tests' ports."""
    for first in range(24_000 + int(time.time() * 1000) % 300 * 20, 32_000, 20):
        try:
            for port in range(first, first + count):
                for kind in (socket.SOCK_DGRAM, socket.SOCK_STREAM):
                    with socket.socket(type=kind) as probe:
                        probe.bind(("127.0.0.1", port))
        except OSError:
            continue
        return first
    raise Failure("no free ports")


class Pool:
    def __init__(
        self, program: Path, folder: Path, logs: Path, start_at: int, settings: Iterable[str]
    ) -> None:
        self.program, self.folder, self.logs = program, folder, logs
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        first_port = first_of_free_ports(len(NODES) + 1)
        command = [str(program), "configure", "small", "--out", str(folder), "--start-at", str(start_at)]
        command += ["--first-port", str(first_port)]
        for setting in [f"sites={SITES}", f"pool.servers={SERVERS}", *settings]:
            command += ["--set", setting]
        subprocess.run(command, check=True)
        book = (folder / "network.yaml").read_text()
        self.ports = {name: int(port) for name, port in re.findall(r"(\w+-\d+): 127.0.0.1:(\d+)", book)}

    def start(self, node: str) -> None:
        kind, *index = node.split("-")
        with (self.logs / node).open("ab") as log:
            self.processes[node] = subprocess.Popen([self.program, kind, self.folder, *index], stderr=log)

    def init(self) -> None:
        subprocess.run([self.program, "pool", "init", self.folder, "--wait", str(PATIENCE_S)], check=True)

    def kill(self, node: str) -> None:
        process = self.processes.pop(node)
        process.kill()
        process.wait()

    def stop(self) -> dict[str, int]:
        """Returns each node's exit status."""
        for process in self.processes.values():
            process.terminate()
        return {node: self.processes.pop(node).wait() for node in list(self.processes)}

    def require_alive(self) -> None:
        for node, process in self.processes.items():
            if (status := process.poll()) is not None:
                raise Failure(f"{node} ended with status {status}:\n{(self.logs / node).read_text()[-1000:]}")

    def wait_until(self, what: str, condition: Callable[[], bool]) -> None:
        end = time.monotonic() + PATIENCE_S
        while True:
            self.require_alive()
            try:
                if condition():
                    return
            except ConnectionError:
                pass  # a node is still starting
            if time.monotonic() > end:
                raise Failure(f"not within {PATIENCE_S} s: {what}")
            time.sleep(0.1)

    def metric(self, node: str, name: str, labels: str = ".*") -> float:
        connection = http.client.HTTPConnection("127.0.0.1", self.ports[node], timeout=PATIENCE_S)
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
        connection.close()
        return sum(map(float, re.findall(rf"^ranpool_{name}{{{labels}}} (\S+)$", text, re.MULTILINE)))

    def allocated_mb(self, node: str) -> float:
        """From its arenas and the heap, and for a site's third copy."""
        parts = self.metric(node, "memory_bytes", 'part="(?:arenas|heap)"')
        return (parts + self.metric(node, "kept_bytes")) / 2**20

    def status_mb(self, node: str, fields: str) -> float:
        status = Path(f"/proc/{self.processes[node].pid}/status").read_text()
        return sum(int(kb) for kb in re.findall(rf"^(?:{fields}):\s+(\d+)", status, re.MULTILINE)) / 1024

    def disk_mb(self, pattern: str) -> float:
        blocks = 0
        for path in self.folder.glob(pattern):
            try:
                blocks += path.stat().st_blocks
            except FileNotFoundError:
                continue  # just trimmed
        return blocks / 2048
