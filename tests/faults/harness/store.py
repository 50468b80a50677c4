"""An etcd of the test's own, for the pool map."""

import base64
import http.client
import json
import shutil
import subprocess
import unittest
from pathlib import Path

from .network import OPERATOR
from .system import ROOT, spawn

PORT = 2379


class Etcd:
    url = f"http://{OPERATOR}:{PORT}"

    def __init__(self) -> None:
        if not shutil.which("etcd"):
            raise unittest.SkipTest("etcd is not installed")
        self.data = ROOT / "etcd"
        self._process: subprocess.Popen[bytes] | None = None
        self.start()

    def start(self) -> None:
        urls = ["--listen-client-urls", self.url, "--advertise-client-urls", self.url]
        quick = ["--heartbeat-interval", "20", "--election-timeout", "100"]
        self._process = spawn(
            ["etcd", "--data-dir", self.data, *urls, *quick], ROOT / "etcd.out", {"GOMAXPROCS": "2"}
        )

    def stop(self) -> None:
        if self._process:
            self._process.kill()
            self._process.communicate()
        self._process = None

    def answers(self) -> bool:
        connection = http.client.HTTPConnection(OPERATOR, PORT, timeout=10)
        try:
            connection.request("POST", "/v3/kv/range", '{"key": "AA=="}')
            return connection.getresponse().status == http.client.OK
        finally:
            connection.close()

    def text(self, suffix: str) -> str:
        """Of the key that has this after the map's."""
        connection = http.client.HTTPConnection(OPERATOR, PORT, timeout=10)
        try:
            key = base64.b64encode(f"ranpool/map{suffix}".encode()).decode()
            connection.request("POST", "/v3/kv/range", json.dumps({"key": key}))
            found = json.load(connection.getresponse()).get("kvs")
            return base64.b64decode(found[0]["value"]).decode() if found else ""
        finally:
            connection.close()

    def snapshot(self) -> Path:
        """Take it while nobody writes."""
        return Path(shutil.copytree(self.data, ROOT / "etcd-snapshot"))

    def restore(self, snapshot: Path | None) -> None:
        """With none, it comes back empty."""
        self.stop()
        shutil.rmtree(self.data)
        if snapshot:
            shutil.copytree(snapshot, self.data)
        self.start()
