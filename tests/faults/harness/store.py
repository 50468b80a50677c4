"""An etcd of the test's own, for the pool map."""

import base64
import http.client
import json
import shutil
import subprocess
import unittest
from pathlib import Path
from typing import Any

from .network import OPERATOR
from .system import ROOT, run, spawn

PORT = 2379
# Nodes send a password only there.
SECURE_URL = f"https://{OPERATOR}:2378"
CERTIFICATE, PRIVATE_KEY = ROOT / "etcd.crt", ROOT / "etcd.key"


def encoded(key: str) -> str:
    return base64.b64encode(key.encode()).decode()


def make_certificate(names: str) -> None:
    run(
        *("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"),
        *("-subj", "/O=etcd", "-keyout", PRIVATE_KEY, "-out", CERTIFICATE, "-addext"),
        f"subjectAltName={names}",
    )


class Etcd:
    url = f"http://{OPERATOR}:{PORT}"

    def __init__(self, is_secure: bool = False) -> None:
        if not shutil.which("etcd"):
            raise unittest.SkipTest("etcd is not installed")
        self.data = ROOT / "etcd"
        self._process: subprocess.Popen[bytes] | None = None
        self.is_secure, self.has_users = is_secure, False
        if is_secure:
            make_certificate(f"IP:{OPERATOR}")
        self.start()

    def start(self) -> None:
        urls = ["--listen-client-urls", self.url, "--advertise-client-urls", self.url]
        if self.is_secure:
            urls[1] += f",{SECURE_URL}"
            urls += ["--cert-file", str(CERTIFICATE), "--key-file", str(PRIVATE_KEY)]
        quick = ["--heartbeat-interval", "20", "--election-timeout", "100", "--bcrypt-cost", "4"]
        self._process = spawn(
            ["etcd", "--data-dir", self.data, *urls, *quick], ROOT / "etcd.out", {"GOMAXPROCS": "2"}
        )

    def stop(self) -> None:
        if self._process:
            self._process.kill()
            self._process.communicate()
        self._process = None

    def _post(self, method: str, token: str = "", **request: object) -> dict[str, Any]:
        connection = http.client.HTTPConnection(OPERATOR, PORT, timeout=10)
        try:
            headers = {"Authorization": token} if token else {}
            connection.request("POST", f"/v3/{method}", json.dumps(request), headers)
            reply = connection.getresponse()
            return dict(json.load(reply)) if reply.status == http.client.OK else {}
        finally:
            connection.close()

    def _range(self, key: str) -> dict[str, Any]:
        login = self._post("auth/authenticate", name="root", password="root") if self.has_users else {}
        return self._post("kv/range", login.get("token", ""), key=encoded(key))

    def answers(self) -> bool:
        return bool(self._range("\0"))

    def revision(self) -> int:
        """Of the whole store. Each write adds one."""
        return int(self._range("\0")["header"]["revision"])

    def text(self, suffix: str) -> str:
        """Of the key that has this after the map's."""
        found = self._range(f"ranpool/map{suffix}").get("kvs")
        return base64.b64decode(found[0]["value"]).decode() if found else ""

    def put(self, suffix: str, text: str) -> None:
        """The same key. Only while it has no users."""
        self._post("kv/put", key=encoded(f"ranpool/map{suffix}"), value=encoded(text))

    def add_users(self) -> None:
        """They are root and reader."""
        for name in "root", "reader":
            self._post("auth/user/add", name=name, password=name)
            self._post("auth/role/add", name=name)
            self._post("auth/user/grant", user=name, role=name)
        prefix = {"permType": "READ", "key": encoded("ranpool/"), "range_end": encoded("ranpool0")}
        self._post("auth/role/grant", name="reader", perm=prefix)
        self.has_users = bool(self._post("auth/enable"))

    def write_settings(self, folder: Path, user: str = "root") -> None:
        text = f"endpoints: [{self.url}]\n"
        if self.has_users:
            text = (
                f"endpoints: [{SECURE_URL}]\nca_file: {CERTIFICATE}\nuser: {user}\npassword_file: password\n"
            )
            (folder / "password").write_text(user)
        (folder / "etcd.yaml").write_text(text)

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
