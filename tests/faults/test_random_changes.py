"""Seeded changes of cells and sites, live and stopped, while nodes lag, crash or are cut off from the store.

FAULTS_SEED and FAULTS_CHANGES draw other changes, and more. A cell's width says which cell it is, so the
verdict rests on none of the pool's own ids.
"""

import itertools
import os
import random
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

from harness import FaultTest, Node, Pool, edit, now
from harness.growth import PLACES, apply, apply_stopped, expect_all_follow, join, stop_all, wanted
from harness.records import Record, generation_of

CARRIERS = 3
MOST_SITES = 3
FIRST_CELL = 10
# Programs are told of a change 1.5 s of wall time late.
LONGEST_WAIT_S = 0.3


def cell_of(prbs: int) -> int:
    return prbs // 2


def with_cells(node: Node) -> Iterator[tuple[Record, int]]:
    """Each with the cell that the program then took its carrier to have."""
    cells: dict[int, int] = defaultdict(int)
    for record in node.record.read():
        carrier = record.place if record.kind in ("cell", "air", "submit") else record.place // PLACES
        if record.kind == "cell":
            cells[carrier] = cell_of(record.value)
        yield record, cells[carrier]


class Changes:
    def __init__(self, seed: int) -> None:
        self.dice = random.Random(seed)
        self.widths = itertools.count(2 * FIRST_CELL, 2)
        self.sites = [[next(self.widths) for _ in range(CARRIERS)]]
        self.cuts: dict[Node, Callable[[], None]] = {}

    def rows(self) -> str:
        for site in self.sites:
            self.dice.shuffle(site)
        return " ".join(
            f"s{index},c{cell_of(prbs)},{prbs}" for index, site in enumerate(self.sites) for prbs in site
        )

    def draw(self, pool: Pool) -> list[Node]:
        """Returns the new sites."""
        site = self.dice.choice(self.sites)
        kinds = (
            ["swap", "swap", "resize"] + ["remove"] * (len(site) > 1) + ["add"] * 2 * (len(site) < CARRIERS)
        )
        kind = self.dice.choice(kinds + ["site"] * (len(self.sites) < MOST_SITES))
        print(kind, end=" ")
        if kind in ("swap", "remove"):
            site.pop()
        if kind in ("swap", "add"):
            site.append(next(self.widths))
        if kind == "resize":
            site[0] ^= 1
        if kind != "site":
            return []
        self.sites.append([next(self.widths)])
        return [pool.add_host("site")]

    def heal(self) -> None:
        while self.cuts:
            self.cuts.popitem()[1]()

    def make(self, pool: Pool, step: int) -> None:
        node = self.dice.choice([*pool.sites, pool.upper, pool.upper, pool.servers[0]])
        fault = self.dice.choice(["cut", "cut", "cut", "heal", "heal", "pause", "kill", "stop"])
        new = self.draw(pool)
        print(fault, node)
        if fault == "stop":
            self.heal()
            stop_all(pool)
            file = wanted(pool, self.rows())
            edit(file, r"soft_state_ms: \d+$", f"soft_state_ms: {101 + step}")
            apply_stopped(pool, file, "--undo")
            pool.start()
            pool.until("they answer", lambda: all(one.metrics() for one in pool.running()))
        else:
            if fault == "heal":
                self.heal()
            elif fault == "cut" and node not in self.cuts:
                self.cuts[node] = pool.cut_from_etcd(node)
            elif fault == "pause":
                pool.pause(node)
            apply(pool, self.rows(), "--undo")
        pool.allow(self.dice.uniform(0, LONGEST_WAIT_S))
        pool.resume(node)
        if fault == "kill":
            pool.kill(node)
            pool.start(node)
        if new:
            join(pool, *new)


class RandomChanges(FaultTest):
    def play(self, seed: int) -> None:
        changes = Changes(int(os.environ.get("FAULTS_SEED", seed)))
        with open("first.csv", "w") as sheet:
            print("site,cell,prbs", *changes.rows().split(), sep="\n", file=sheet)
        # The harness sets carrier.prbs, which must stand in for some row's.
        edit(Path("first.csv"), f",{2 * FIRST_CELL}$", ",")
        pool = Pool(
            etcd=True,
            settings={"cells": "first.csv", "carriers_per_site": CARRIERS, "carrier.prbs": 2 * FIRST_CELL},
        )
        pool.site.turn(load=0.1, fades=0.3, leave=0.001)
        self.serving(pool)
        for step in range(int(os.environ.get("FAULTS_CHANGES", 6))):
            changes.make(pool, step)
        changes.heal()
        expect_all_follow(pool)
        for site, widths in zip(pool.sites, changes.sites, strict=True):
            self.expect_served(pool, site, set(map(cell_of, widths)))
        pool.judge()
        stop_all(pool)
        self.judge_cells(pool)

    def expect_served(self, pool: Pool, site: Node, cells: set[int]) -> None:
        since, due = now(), set(itertools.product(("air", "pass"), cells))
        pool.expect(
            f"cells {cells} are served",
            lambda: due <= {(one.kind, cell) for one, cell in with_cells(site) if one.time > since},
        )

    def judge_cells(self, pool: Pool) -> None:
        meant_for = {
            (one.place, one.slot): cell for one, cell in with_cells(pool.upper) if one.kind == "submit"
        }
        users: dict[tuple[int, int], int] = {}
        for one, cell in itertools.chain(*map(with_cells, pool.sites)):
            if one.kind == "air":
                self.assertEqual(cell, meant_for[one.place, one.slot], f"another cell's slot: {one!r}")
            if one.kind == "receive":
                first = users.setdefault((one.place, generation_of(one.seq)), cell)
                self.assertEqual(cell, first, f"another cell's user: {one!r}")
        told = set()
        for one, cell in with_cells(pool.upper):
            told.add(cell)
            if one.kind == "deliver":
                self.assertIn(users[one.place, generation_of(one.seq)], told, f"an unknown cell's: {one!r}")

    def test_random_changes_of_seed_1(self) -> None:
        self.play(1)

    def test_random_changes_of_seed_2(self) -> None:
        self.play(2)

    def test_random_changes_of_seed_3(self) -> None:
        self.play(3)
