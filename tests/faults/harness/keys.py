"""An operator's `ranpool keys`, and the copying of its files."""

import shutil
from pathlib import Path

from .node import Node
from .pool import Pool
from .system import Ran, ranpool

KEYS = Path("keys")
STEPS = ("stage", "switch", "retire")


def keys(pool: Pool, verb: str, *words: str, check: bool = True) -> Ran:
    return ranpool("keys", verb, pool.folder, *words, "--keys", KEYS, check=check)


def file_of(node: Node) -> Path:
    return node.keys / (node.name if node.kind == "site" else "master")


def copy_to(*nodes: Node) -> None:
    for node in nodes:
        shutil.copy(KEYS / file_of(node).name, node.keys / "draft")
        (node.keys / "draft").replace(file_of(node))


def hand_out(pool: Pool, *nodes: Node) -> None:
    """Until the operator sees that they have their keys."""
    copy_to(*nodes)
    others = [f"--without={node.name}" for node in pool.nodes if node not in nodes]
    pool.expect(f"{nodes} have the keys", lambda: keys(pool, "status", *others, check=False).status == 0)


def rejected(node: Node) -> float:
    return node.metric("rejected_datagrams_total")


def give_own_keys(*nodes: Node) -> None:
    """Before they start. Each host then has only its own file."""
    for node in nodes:
        node.keys = node.host.disk / "keys"
        node.keys.mkdir()
    copy_to(*nodes)
