"""`ranpool pool init`, which the operator gives at an upper node's first start and never again."""

import subprocess
from pathlib import Path

from .node import Node
from .system import PROGRAM, ROOT, spawn


class FirstStart:
    """It runs in the background, since the node may need the store or a server that a test starts later."""

    def __init__(self, name: str, operators_folder: Path) -> None:
        """`name` is the upper node's, or that of a site which the pool has gained."""
        self._name, self._folder = name, operators_folder
        self._log = ROOT / f"{name}.init"
        self._log.touch()
        self._uppers: list[Node] = []
        self._process: subprocess.Popen[bytes] | None = None
        self._is_over = False

    def on_start(self, node: Node) -> None:
        # A site that is another program may be a DU, which is its upper node too.
        is_upper = node.kind == "upper" or (node.kind == "site" and bool(node.other_command))
        if is_upper and (self._name == f"upper-{node.index}" or self._name.startswith("site")):
            self._uppers.append(node)
            self.persist()

    def persist(self) -> None:
        """Also gives the command again if it has failed, as while the store is away."""
        upper = next((node for node in reversed(self._uppers) if node.is_running), None)
        if self._is_over or not upper or (self._process and not self._process.poll()):
            return
        if self._process:
            self._process.communicate()
        folder = self._folder if (upper.folder / "etcd.yaml").exists() else upper.folder
        self._process = spawn([PROGRAM, "pool", "init", folder, self._name, "--wait", 600], self._log, {})

    def on_end(self, nodes: tuple[Node, ...]) -> None:
        """The node's next start still counts as its first, unless the command has been heard."""
        if not self._process or not any(node in self._uppers for node in nodes):
            return
        process, self._process = self._process, None
        process.kill()
        process.communicate()
        self._is_over = any(word in self._log.read_text() for word in ("Admitted", "Not new"))
