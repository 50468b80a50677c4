"""What a drill does to a running pool: each kind of episode, drawn from a seed."""

import random
from collections.abc import Callable, Sequence
from typing import NamedTuple

from host import LOSSES, RESTORES
from schedule import Event, shuffled_rounds

UPPER = "upper-0"


class Blow(NamedTuple):
    """Times are shares of the episode."""

    node: str
    how: str  # kill, term, pause or fill
    start: float
    end: float
    lose: str = "nothing"
    backup: float = 0  # when the old state is from

    def with_history_kept(self) -> "Blow":
        return self._replace(lose="old") if self.lose == "snapshot" else self


class Episodes:
    def __init__(self, seed: int, servers: Sequence[str], sites: Sequence[str]) -> None:
        self.dice = dice = random.Random(seed)
        self.servers, self.sites = servers, sites
        # Each of these leaves a copy of every acknowledged block.
        self.kinds: dict[str, Callable[[], list[Blow]]] = {
            "server": lambda: [self.any_stop(dice.choice(servers))],
            "site": lambda: [self.any_stop(dice.choice(sites))],
            "upper": lambda: [self.any_stop(UPPER)],
            "switch": lambda: [self.any_stop("switch")],
            "site-emptied": lambda: [self.crash(dice.choice(sites), "state")],
            "site-old": lambda: [self.crash(dice.choice(sites), dice.choice(RESTORES))],
            # Only the servers know what the site did after its backup.
            "site-old-unseen": lambda: [
                self.crash(UPPER, start=0.15)._replace(end=0.65),
                self.crash(dice.choice(sites), "snapshot")._replace(backup=0.25, end=0.55),
            ],
            "two-servers": lambda: [self.away(), *(self.crash(node) for node in dice.sample(servers, 2))],
            "servers": lambda: [self.crash(node) for node in servers],
            "office": lambda: [self.away(), *(self.crash(node, "state") for node in servers)],
            "office-emptied": lambda: [self.crash(node, "disk") for node in (UPPER, *servers)],
            "site-and-servers": lambda: [
                self.away(),
                self.crash(dice.choice(sites), "nothing"),
                *(self.crash(node) for node in servers),
            ],
            "both-ends": lambda: [
                self.away(),
                *(self.crash(node, dice.choice(LOSSES[1:])) for node in sites),
            ],
            "several": self.several,
            "surge": lambda: [self.crash(dice.choice(servers), "nothing")],
            "full-disks": lambda: [
                *(Blow(node, "fill", 0.15, 0.7) for node in (UPPER, *servers)),
                *(self.crash(node, "state") for node in dice.sample([UPPER, *servers], len(servers))),
            ],
            # Meanwhile the site is served by the half of the office that the upper node cannot hear.
            "split": lambda: [Blow(sites[0], "kill", 0.4, 0.5, "state")],
            # Its old users must wait for two silent servers, and its new ones must not.
            "site-returns": lambda: [
                self.crash(UPPER, start=0.2)._replace(end=0.45),
                *(Blow(node, "pause", 0.35, 0.9) for node in dice.sample(servers, 2)),
                *(self.crash(node, "state") for node in sites),
            ],
            # This one does not.
            "blackout": lambda: [
                self.away(),
                self.crash(sites[0], dice.choice(LOSSES[1:])),
                *(self.crash(node, dice.choice(LOSSES)) for node in servers),
            ],
        }

    def crash(self, node: str, lose: str = "", start: float = 0.4) -> Blow:
        dice = self.dice
        end, backup = dice.uniform(0.41, 0.6), dice.uniform(0, start - 0.05)
        return Blow(node, "kill", start, end, lose or dice.choice(LOSSES), backup)

    def any_stop(self, node: str) -> Blow:
        how = self.dice.choice(["kill", "kill", "term", "pause"])
        return self.crash(node, "nothing" if how == "pause" else "")._replace(how=how)

    def away(self) -> Blow:
        """The upper node goes with the others, or earlier, so that blocks pile up."""
        return self.crash(UPPER, start=self.dice.choice([0.2, 0.38, 0.4]))

    def several(self) -> list[Blow]:
        nodes = [UPPER, "switch", *self.servers, *self.sites]
        return [
            self.crash(node, "nothing" if node in self.sites else "", self.dice.uniform(0.2, 0.4))
            for node in self.dice.sample(nodes, self.dice.randint(3, len(nodes)))
        ]

    def draw(self, kinds: Sequence[str], count: int) -> list[tuple[str, list[Blow]]]:
        deck = shuffled_rounds(kinds, self.dice)
        return [(kind, self.kinds[kind]()) for kind in [next(deck) for _ in range(count)]]


def scenario_events(kind: str, servers: Sequence[str], sites: Sequence[str]) -> list[Event]:
    """What the rig plays during such an episode. Times are shares of it."""
    if kind == "surge":
        return [
            {"at_s": 0.2, "do": "surge", "sites": f"0-{len(sites) // 2}", "uplink_load": 1.0, "for_s": 0.5}
        ]
    if kind == "split":
        near: Event = {"at_s": 0.2, "do": "partition", "nodes": [UPPER, *servers[:-2]]}
        return [near | {"from": servers[-2:], "for_s": 0.6}, near | {"from": sites[:1], "for_s": 0.25}]
    return []


KINDS = tuple(Episodes(0, (), ()).kinds)
USUAL = tuple(kind for kind in KINDS if kind not in ("full-disks", "blackout"))
