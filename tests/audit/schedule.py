"""Draws a long scenario from a seed: episodes of overlapping faults, with calm between them."""

import json
import random
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

Event = dict[str, object]

SITE_STOPS = ("kill_site", "pause_site", "reboot_site")
# What promise 5 covers, so that a run of these alone has no excuse for lateness.
COVERED = ("surge", "fade", "kill_server", "pause_server", "drain", "kill_upper", "reboot_upper")
MOST_FAULTS_AT_ONCE = 3
EPISODES_PER_DISASTER = 3
# Who stops together. Each leaves a copy of every block: at the site, or on the servers.
DISASTERS = {
    "power cut": {"servers": "kill", "upper-0": "kill"},
    "power cut that takes the state": {"servers": "reboot", "upper-0": "reboot"},
    "two servers": {"server-1": "reboot", "server-0": "kill", "upper-0": "pause"},
    "crash everywhere": {"servers": "reboot", "upper-0": "reboot", "site-0": "kill"},
    "both ends": {"upper-0": "reboot", "site-0": "reboot"},
}
# This one leaves none of the newest blocks, which must then be named as lost.
BLACKOUT = {"servers": "reboot", "upper-0": "reboot", "site-0": "reboot"}


@dataclass(frozen=True)
class Plan:
    seed: int = 1
    duration_s: float = 600
    every_s: float = 3
    sites: int = 4
    servers: int = 3
    faults: Sequence[str] = ()  # empty: every kind
    # A restart would hide a leak, so server-0 normally lives through the whole run.
    kill_any: bool = False
    power_cuts: bool = False
    blackouts: bool = False


class Faults:
    """One way to draw each kind of fault."""

    def __init__(self, plan: Plan, dice: random.Random) -> None:
        self.plan = plan
        self.dice = dice
        self.servers = [f"server-{index}" for index in range(plan.servers)]
        self.sites = [f"site-{index}" for index in range(plan.sites)]
        self.nodes = [*self.servers, *self.sites, "upper-0"]
        self.mortal = self.servers if plan.kill_any else self.servers[1:]
        self.kinds: dict[str, Callable[[], Event]] = {
            "surge": self.surge,
            "fade": lambda: {"do": "fade", "sites": self.some_sites(), "db": dice.choice([1, 3, 6, 20])},
            "kill_server": lambda: {"do": "kill", "node": dice.choice(self.mortal)},
            "pause_server": lambda: {"do": "pause", "node": dice.choice(self.servers)},
            "drain": lambda: {"do": "drain", "node": dice.choice(self.mortal)},
            # Each site that is ever stopped needs a core of its own, so it is always the same one.
            "kill_site": lambda: {"do": "kill", "node": "site-0"},
            "pause_site": lambda: {"do": "pause", "node": "site-0"},
            "kill_upper": lambda: {"do": "kill", "node": "upper-0"},
            "pause_upper": lambda: {"do": "pause", "node": "upper-0"},
            "reboot_server": lambda: self.stop("reboot", dice.choice(self.mortal)),
            "reboot_site": lambda: self.stop("reboot", "site-0"),
            "reboot_upper": lambda: self.stop("reboot", "upper-0"),
            "full_disk": lambda: {"do": "full_disk", "node": dice.choice([*self.servers, "upper-0"])},
            "kill_switch": lambda: {"do": "kill", "node": "switch"},
            "pause_switch": lambda: {"do": "pause", "node": "switch"},
            "partition": self.partition,
            "impair": self.impair,
            "replay": lambda: {"do": "replay", "age_s": self.replay_age()},
            "clock": self.clock,
        }

    def some_sites(self) -> list[int]:
        return sorted(self.dice.sample(range(self.plan.sites), self.dice.randint(1, self.plan.sites)))

    def surge(self) -> Event:
        loads = self.dice.choice([["uplink_load"], ["uplink_load"], ["uplink_load", "downlink_load"]])
        return {"do": "surge", "sites": self.some_sites()} | {
            key: self.dice.choice([0.3, 1.0]) for key in loads
        }

    def partition(self) -> Event:
        nodes = self.dice.sample(self.nodes, 3)
        event: Event = {"do": "partition", "nodes": nodes[: self.dice.randint(1, 2)]}
        if self.dice.random() < 0.5:
            event["from"] = nodes[2:]
        return event | {"one_way": self.dice.random() < 0.5}

    def impair(self) -> Event:
        harms: dict[str, list[float]] = {
            "loss": [0.001, 0.02, 0.3],
            "duplicate": [0.01, 0.3],
            "corrupt": [0.001, 0.1],
            "misroute": [0.001, 0.1],
            "jitter_us": [50, 300, 3000],
            "gbps": [0.2, 1],
        }
        chosen = self.dice.sample(sorted(harms), self.dice.randint(1, 3))
        links = self.dice.choice(["fronthaul", "pool", "all"])
        return {"do": "impair", "links": links} | {harm: self.dice.choice(harms[harm]) for harm in chosen}

    def stop(self, action: str, node: str) -> Event:
        event: Event = {"do": action, "node": node}
        if action == "reboot" and self.dice.random() < 0.5:
            event |= {"state": "old", "age_s": round(self.dice.uniform(0.01, 0.2) * self.plan.every_s, 6)}
        return event

    def disaster(self, episode: int, stops: dict[str, str]) -> list[Event]:
        """In the midst of traffic. The upper node may go first, so that blocks pile up."""
        every_s = self.plan.every_s
        events: list[Event] = []
        for node, action in stops.items():
            start = self.dice.choice([0.2, 0.35]) if node == "upper-0" else 0.35
            times = (episode + start) * every_s, (self.dice.uniform(0.36, 0.6) - start) * every_s
            events.append(
                {"at_s": round(times[0], 6), **self.stop(action, node), "for_s": round(times[1], 6)}
            )
        return events

    def replay_age(self) -> float:
        # O-RAN's frame number wraps after 2.56 s, and a frame lasts 10 ms.
        ages = [age for age in (0.0005, 0.01, 0.05, 2.56) if age <= self.plan.every_s]
        return self.dice.choice(ages or [0.0005])

    def clock(self) -> Event:
        offset = self.dice.choice([-1, 1]) * self.dice.choice([50, 300, 700, 5000])
        return {"do": "clock", "node": self.dice.choice(self.nodes), "offset_us": offset}


def kinds() -> list[str]:
    return list(Faults(Plan(), random.Random()).kinds)


def shuffled_rounds(names: Sequence[str], dice: random.Random) -> Iterator[str]:
    """Every name once before any comes twice, so that a short run has them all too."""
    while True:
        yield from dice.sample(names, len(names))


def draw_events(plan: Plan) -> list[Event]:
    """An episode has at most one server crash or one disaster, and is over well before the next."""
    dice = random.Random(plan.seed)
    faults = Faults(plan, dice)
    deck = shuffled_rounds(list(plan.faults) or kinds(), dice)
    events: list[Event] = []
    upcoming = next(deck)
    disasters = shuffled_rounds(list(DISASTERS), dice)
    for episode in range(int(plan.duration_s / plan.every_s)):
        if (plan.power_cuts or plan.blackouts) and episode % EPISODES_PER_DISASTER == 0:
            events += faults.disaster(episode, BLACKOUT if plan.blackouts else DISASTERS[next(disasters)])
            continue
        drawn: set[str] = set()
        targets: set[object] = set()
        for _ in range(dice.randint(1, MOST_FAULTS_AT_ONCE)):
            event = faults.kinds[upcoming]()
            target = event.get("node", upcoming)
            kind = upcoming.replace("reboot", "kill")
            if kind in drawn or target in targets:
                break
            drawn.add(kind)
            targets.add(target)
            at_s = (episode + dice.uniform(0.2, 0.35)) * plan.every_s
            share = dice.uniform(0.15, 0.45) if dice.random() < 0.7 else 10 ** dice.uniform(-3.5, -1)
            events.append(
                {"at_s": round(at_s, 6), **event, "for_s": round(max(share * plan.every_s, 0.001), 6)}
            )
            upcoming = next(deck)
    return events


def draw_settings(seed: int) -> list[str]:
    """Users always come and go. Any four seeds in a row have every mix of the other two."""
    dice = random.Random(seed)
    return [
        f"traffic.user_stay_s={dice.choice([0.05, 0.5, 2])}",
        f"fronthaul.mtu={1500 if seed & 1 else 9000}",
        f"spool.after_ms={0 if seed & 2 else 20}",
    ]


def scenario_text(plan: Plan) -> str:
    return "".join(
        [
            f"seed: {plan.seed}\n",
            f"duration_s: {plan.duration_s}\n",
            f"sites: {plan.sites}\n",
            f"pool: {{servers: {plan.servers}, cores_per_server: 1}}\n",
            "events:\n",
            *(f"  - {json.dumps(event)}\n" for event in draw_events(plan)),
        ]
    )
