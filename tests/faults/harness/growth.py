"""An operator's `ranpool pool apply`."""

import json
import re
import shutil
from pathlib import Path

from .node import Node
from .pool import Pool
from .system import ROOT, Ran, Word, now

UNREACHABLE = 3
PLACES = 4


def wanted(pool: Pool, cells: str = "") -> Path:
    """The operator's pool.yaml with all nodes that have hosts, and with these rows of site, cell and PRBs."""
    text = re.sub(r"^ +site_weights:.*\n", "", (pool.folder / "pool.yaml").read_text(), flags=re.MULTILINE)
    for key, nodes in ("sites", pool.sites), ("servers", pool.servers), ("uppers", pool.uppers):
        text = re.sub(rf"^( *{key}): \d+$", rf"\1: {len(nodes)}", text, flags=re.MULTILINE)
    if cells:
        Path("cells.csv").write_text("site,cell,prbs\n" + "\n".join(cells.split()) + "\n")
        text = re.sub(r"^cells:.*\n( .*\n)*", "", text, flags=re.MULTILINE) + "cells: cells.csv\n"
    Path("new.yaml").write_text(text)
    return ROOT / "new.yaml"


def apply(pool: Pool, cells: str = "", *options: Word, check: bool = True) -> Ran:
    return pool.command("apply", wanted(pool, cells), *options, check=check)


def stop_all(pool: Pool) -> None:
    pool.stop(*(site for site in pool.sites if site.is_running))
    pool.stop(*pool.running())


def install(pool: Pool, file: Path) -> None:
    """As pool.yaml in every folder, with its sheet."""
    for folder in pool.folders():
        shutil.copy(file, folder / "pool.yaml")
        for sheet in ROOT.glob("cells.csv"):
            shutil.copy(sheet, folder)


def apply_stopped(pool: Pool, file: Path, *options: Word, check: bool = True) -> Ran:
    install(pool, file)
    return pool.command("apply", pool.folder / "pool.yaml", "--stopped", *options, check=check)


def expect_all_follow(pool: Pool) -> None:
    version = json.loads((pool.folder / "applied.json").read_text())["version"]

    def follows(node: Node) -> bool:
        return node.metric("configuration_version") == version and not node.metric("map_unreachable")

    pool.expect("all follow the map", lambda: all(map(follows, pool.running())))


def grow(pool: Pool, *kinds: str) -> list[Node]:
    nodes = [pool.add_host(kind) for kind in kinds]
    apply(pool)
    join(pool, *nodes)
    return nodes


def join(pool: Pool, *nodes: Node) -> None:
    pool.add(*nodes)
    pool.start(*nodes)
    pool.until("they answer", lambda: all(node.metrics() for node in nodes))


def expect_carrier(pool: Pool, site: Node, carrier: int) -> None:
    since = now()

    def is_served() -> bool:
        acks = [one for one in site.records("pass", since=since) if one.place // PLACES == carrier]
        aired = [one for one in site.records("air", since=since) if one.place == carrier]
        return min(len(acks), len(aired)) >= 30

    pool.expect(f"carrier {carrier} has uplink and downlink", is_served)


def expect_all_served(pool: Pool) -> None:
    for index, site in enumerate(pool.sites):
        expect_carrier(pool, site, index)


def sharing(pool: Pool) -> Pool:
    for upper in pool.uppers:
        upper.turn(shared=ROOT / "storage")
    return pool
