"""An acknowledged block is in two failure domains, and is soon so again after a holder's crash."""

import math
from bisect import bisect_right

from findings import Findings
from record import CRASHES, SETTLE_US, SLOT_US, Life, Setting
from streams import Block

# A dead holder counts until it has been silent for 3 ms, and an ACK is of use for 3.5 ms after its plan.
DEAD_COPY_GRACE_US = 10_000
# The 3 ms of silence, the copying, and room for a stalled core.
REPAIR_US = 100_000


class Copies:
    def __init__(self, setting: Setting, found: Findings) -> None:
        self.setting = setting
        self.found = found
        self.ended_by = setting.deaths()
        self.deaths = setting.death_times()
        self.death_times = sorted(self.deaths.values())

    def holders(self, block: Block, held_by_us: float, alive_at_us: float) -> set[str]:
        return {
            life[0]
            for life, t_us, digest in block.holds
            if t_us <= held_by_us and digest == block.digest and self.deaths.get(life, math.inf) > alive_at_us
        }

    def are_two(self, servers: set[str]) -> bool:
        return len({self.setting.domains.get(server, server) for server in servers}) >= 2

    def unrecorded_holders(self, block: Block, acked_us: float) -> set[str]:
        """The servers that lost the part of their history in which they could have taken the block."""
        sent_us = (block.first_slot + 1) * SLOT_US
        doubt_us = self.setting.clock_doubt_us
        return {
            node
            for node, start_us, end_us in self.setting.unrecorded_us
            if node.startswith("server") and sent_us <= end_us + doubt_us and start_us <= acked_us + doubt_us
        }

    def judge(self, block: Block) -> None:
        acked_us = block.acked_us
        if acked_us is None:
            return
        sent = [(line, held) for line, held in block.acks_sent if line["slot"] == block.acked_slot]
        if self.setting.clocks_us and all(held for _, held in sent):
            for server in {line[key] for line, _ in sent for key in ("node", "heard_from")}:
                self.date_first_hold_by(block, server, acked_us)
        if not all(self.are_two({line["node"], line["heard_from"]} - {"nobody"}) for line, _ in sent):
            self.found.add("ack_before_two_copies", str(block))
        elif not self.are_two(self.holders(block, acked_us, acked_us)):
            self.judge_ack(block, acked_us)
        safe_us = block.deliveries[0]["t_us"] if block.deliveries else math.inf
        if bisect_right(self.death_times, acked_us) == bisect_right(self.death_times, safe_us):
            return
        for life in {life for life, _, _ in block.holds}:
            if acked_us < self.deaths.get(life, math.inf) < safe_us:
                self.judge_crash(block, life, safe_us)

    def date_first_hold_by(self, block: Block, server: str, acked_us: float) -> None:
        """The hold caused the ACK, so a later time is its clock's mistake."""
        for index, (life, t_us, digest) in enumerate(block.holds):
            if life[0] == server:
                block.holds[index] = life, min(t_us, acked_us), digest
                return

    def judge_ack(self, block: Block, acked_us: float) -> None:
        recorded = self.holders(block, acked_us, -math.inf)
        possible = recorded
        if unrecorded := self.unrecorded_holders(block, acked_us):
            possible = unrecorded | self.holders(block, acked_us + self.setting.clock_doubt_us, -math.inf)
        if not self.are_two(possible):
            self.found.add("ack_before_two_copies" if len(possible) < 2 else "ack_in_one_domain", str(block))
        elif not self.are_two(recorded):
            self.found.counts["copies_unverified"] += 1
        elif not self.are_two(self.holders(block, acked_us, acked_us - DEAD_COPY_GRACE_US)):
            self.found.add("ack_on_dead_copy", str(block))
        else:
            self.found.counts["acked just after a holder's crash"] += 1

    def judge_crash(self, block: Block, victim: Life, safe_us: float) -> None:
        """One holder died while the application still lacked the block."""
        died_us = self.deaths[victim]
        survivors = self.holders(block, died_us, died_us)
        self.found.counts["undelivered at a holder's crash"] += 1
        if not survivors:
            if self.is_one_of_several(victim):
                self.found.counts["left to a spool or the site"] += 1
            else:
                self.found.add("last_copy_crashed", f"{block}; {victim} died at {died_us}")
        if not survivors or self.are_two(survivors) or self.repair_hindered(victim):
            return
        later = (t_us for _, t_us, _ in block.holds if t_us > died_us)
        exposed_us = min([safe_us, *(t for t in later if self.are_two(self.holders(block, t, t)))])
        self.found.measure("a crash to two copies or delivery", exposed_us - died_us, block)
        if exposed_us - died_us > REPAIR_US:
            self.found.add("not_repaired", f"{block}; {victim} died at {died_us}")

    def is_one_of_several(self, victim: Life) -> bool:
        """Another server's crash had left no time for repair, or nobody to repair with."""
        died_us = self.deaths[victim]
        for life, fault in self.ended_by.items():
            if life != victim and fault.action in CRASHES and fault.start_us <= died_us:
                if died_us <= (fault.end_us if self.repair_hindered(life) else fault.start_us) + REPAIR_US:
                    return True
        return False

    def repair_hindered(self, victim: Life) -> bool:
        died_us = self.deaths[victim]
        others = {node for node, _ in self.setting.lives if node.startswith("server")} - {victim[0]}
        return not self.are_two(others) or any(
            fault is not self.ended_by[victim]
            and fault.action not in ("surge", "full_disk")
            and not fault.node.startswith(("site", "upper"))
            and fault.start_us <= died_us + REPAIR_US
            and fault.end_us + SETTLE_US >= died_us
            for fault in self.setting.faults
        )
